# 1232: a sweep deleted for a restored cell that had not taken over

**Found by** the second outside test of the operator's tools.

**How it showed.** Cell 0 was restored with no `take-over`. A sweep on cell 1's desk removed a document that only cell 0's earlier disk named.

**Cause.** The sweep checked the tenancy of its own cell alone.

**Fix.** Before and after its backup it asks every cell for its era, and compares that with the cell's tenancy.

**Test.** `TestASweepWaitsForAnotherCellToTakeOver`, and with the real programs `TestASweepRemovesNothingForAnotherCellThatHasNotTakenOver`.

**Cost.** Two more requests to each cell.
