# 3271: an archive that was taken out of the desk's file got no claim, and nobody was asked

**Found by** the model of [the lease](../one-rule-for-the-lease.md), while 3001 was mended. It was not run on the real programs.

**How it showed.** An operator drops a dead archive from the file, or names a new bucket in its place, and restores. The old desks return, and reach only that archive and the authorities. They confirm chat until their successor is up.

**The cause.** It is `--without` by another way, and the restore did not know which archives the cell had.

**The fix.** Each beat's record names the cell's archives, beside its members. A restore that lacks one needs `--desks-are-off`. The field is optional, so no level changes.

**The test.** `TestAnArchiveThatMayGetNoClaimTakesTheOperatorsWord`.

**What is left.** An earlier release's log names none, and a backup does not name an archive that was added since. An image of a folder's whole disk passes for that folder (3401), as does a copy on a file system that keeps no times of birth. `TestAnImageOfAFoldersDiskTakesTheOperatorsWord` is marked. Asking at every restore that has a folder would end that, and would make the word a habit.

**The cost.** About a hundred bytes in each beat.
