# K18: a new editor's search missed a note

**Found by** record 10024.

**How it showed.** During `seal-stored`, a search missed a note and did not say that it might have.

**The cause.** Not shown for that run. Three causes fit it: 1074, 1075, and a conversation that is fetched afresh because its entries were sealed, within the second of lag that lists allowed.

**The fix.** All three are mended. See [gaps.md](../gaps.md).

**The test.** Those of 1074, 1075 and 1076.

**The cost.** See [gaps.md](../gaps.md).
