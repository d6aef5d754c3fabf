# 076: a cell that had just been closed took a newcomer

**How it showed.** `TestAClosedCellTakesAReturn` failed once on a very busy machine: the order had been carried out, and a newcomer was then let in.

**Cause** (by reading). The door goes by a copy of the order, which every read of the ledger overwrote. A turn that had read the ledger just before the order, and took note just after, put the old one back until the next turn.
An order to open could be undone in the same way.

**Fix.** The copy keeps its revision, and takes no earlier one.

**Test.** `TestASlowReadOfTheLedgerUndoesNoOrder`.

**Cost.** None.

**Found by** the project's own tests, run as a whole.
