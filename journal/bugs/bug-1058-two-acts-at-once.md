# 1058: a sign-out let a restore undo a removal

**Found by** the outside test of cells.

**How it showed.** A slow write of the editors' memo landed over a later one, and the disk was then lost.

**Cause.** One object was read, merged and written over.

**Fix.** Each change is a part of its own, numbered by its bytes. A restore reads them all. Part 0 stays as a summary, which spares running desks that reading.

**Test.** `TestARemovalHoldsAfterARestoreThoughASignOutWasBeingSaved`.

**Cost.** One small object for each sign-out, invitation and change of an account, for good.
