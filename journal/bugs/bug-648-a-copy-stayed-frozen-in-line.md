# 648: after a salvage, an only copy stayed frozen in line before a session that had lost its head

**How it showed.** In tests. A salvage brought back a frozen session and its place in line. The later one had lost its head, and a document or a page that the earlier still had.
When the checks were done the earlier was still frozen and unlisted, so no editor could get those. It was not shown on the real programs, where the damage would have to be placed record by record.

**Cause.** The checks dismissed overtaken sessions first, and made heads again afterwards. Until the later had its head, it overtook nothing. And `checkFrozen` leaves alone a session that has a successor in its line.

**Fix.** They dismiss overtaken sessions once more, when the heads have been made.

**Test.** `TestAnOnlyCopyIsKeptThoughItIsInLineBeforeASessionThatHasLostItsHead`, which fails without it.

**Cost.** One more pass over the catalogue, in memory, after a restore.

**Limit**, by reading. A later session that makes its own head again during the checks is missed if its card is not yet in the catalogue at the second pass.

**Found by** a tester of the fix for 647, by trying combinations of damage in a test.

**Attacked** by reading only. The second pass reads each saved head again, so it purges no session that the first has rescued. A head that is made afresh has an ID of its own, and so overtakes nothing. The test fails without the fix.
