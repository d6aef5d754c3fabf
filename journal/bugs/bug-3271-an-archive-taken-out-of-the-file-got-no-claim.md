# 3271: an archive that was taken out of the desk's file got no claim, and nobody was asked

**Found by** the model of [the lease](../one-rule-for-the-lease.md), while 3001 was mended. It was not run on the real programs.

**How it showed.** An operator drops a dead archive from the file, or names a new bucket in its place, and restores. The old desks return, and reach only that archive and the authorities. They confirm chat until their successor is up.

**The cause.** It is `--without` by another way, and the restore did not know which archives the cell had.

**The fix.** Each beat's record names the cell's archives, beside its members. A restore that lacks one needs `--desks-are-off`. The field is optional, so no level changes.

**The test.** `TestAnArchiveThatMayGetNoClaimTakesTheOperatorsWord`.

**What is left.** An earlier release's log names none, and a backup's names may be out of date. So neither is checked: naming a backup is taken as the operator's word that its archives are lost.

**The cost.** About a hundred bytes in each beat.
