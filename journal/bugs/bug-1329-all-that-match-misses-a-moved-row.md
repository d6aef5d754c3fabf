# 1329: all that match misses a moved row

**Found by** the test of the fixes to editors' acts.

**How it showed.** One of two rows' sources wrote again. *All that match* marked the other, and told of no miss.

**The cause.** The row had moved above the place from which the list is made again.

**The fix.** It also asks for the newest match. If that is newer than the page, or cannot be had, the inbox says that more may match.

**The test.** `TestAllThatMatchSaysThatARowHasMoved`.

**The cost.** One more list, of one row. A conversation that is wholly new brings the same words.
