# Bug 1065: while a cell is down, programs keep what is deleted in the others

**Found by** the outside test of cells.

**How it showed.** A deleted conversation stayed in every running program's index.

**The cause.** The program asked for its log, and a desk calls nothing gone until every cell has said so.

**The fix.** While a cell is silent, the word of the conversation's own cell is enough (`foresee`). See [gaps.md](../gaps.md).

**The test.** `TestADeletionReachesProgramsWhileAnotherCellIsDown`.

**The cost.** If that cell names it again, it is fetched from its start.
