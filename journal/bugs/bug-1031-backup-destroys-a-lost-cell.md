# 1031: a backup destroyed the only copy of a lost cell

**Found by** the outside test of the operator's tools.

**How it showed.** A cell's machine was lost, and the root retired it while it was still on the roster. The next backup replaced
`spool.backup` with one that lacked the cell, and said that it held the whole newsroom.

**Cause.** `Retired` meant two things: "the cell has proved itself empty", and "the root has retired it, and it is down". `MakeWay` took both for the first.

**Fix.** `cells.Cell.Emptied` is set only by the cell's own report. Without it, a backup that lacks the cell fails, as the manual says.
With it the backup succeeds, but keeps the earlier one as `.kept-1`: a cell that was made afresh and then retired is empty too. So a backup now
replaces an earlier one only if it continues every cell of it.

`sweep` had the same mistake, and removed such a cell's documents from the bucket. It now removes nothing while a listed cell is neither in its backup nor emptied.

**Options that lost.** A fourth admission would change the directory's format, and sources need no such distinction. Failing for every retired cell
would break step 4 of the manual's retirement.

**Tests.** `TestABackupNeverDestroysTheOnlyCopyOfARetiredCell`, `TestASweepWaitsForARetiredCellThatWasNeverEmptied`.

**Cost.** One kept file for the operator to delete after a retirement. `cells.json` gains a field; without it a cell counts as not emptied.
