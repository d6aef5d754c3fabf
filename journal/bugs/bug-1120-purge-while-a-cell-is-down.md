# Bug 1120: while a cell is down, many deletions stop new tips

**Found by** the outside test of cells.

**How it showed.** After 520 deletions in a sound cell, no program listed that cell's next tip.

**The cause.** As 1065. Each batch of deletions waited 5 s in vain, and went back to the head of the backlog.

**The fix.** The backlog asks for no log that could only wait for a silent cell: neither a deleted one, nor one of that cell's. See [gaps.md](../gaps.md).

**The test.** `TestTipsArriveAfterManyDeletionsWhileACellIsDown`, with the tag `slowbugs`.

**The cost.** None.
