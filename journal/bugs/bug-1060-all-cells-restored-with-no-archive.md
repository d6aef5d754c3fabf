# 1060: restoring every cell with no archive undid sign-outs

**Found by** the outside test of the operator's tools.

**How it showed.** Two cells with no archive were both restored, and an ended sign-in worked.

**Cause.** Each cell counted on the other's copy of the staff.

**Fix.** The exception is gone. A cell that is restored with no archive is in doubt: see [the design](../taken-away.md).

**Test.** `TestWhatWasTakenAwayStaysAwayAfterEachKindOfRestore`.

**Cost.** Restoring one such cell suspends the accounts of all.
