# 3271: an archive that was taken out of the desk's file got no claim, and nobody was asked

**Found by** the model of [the lease](../one-rule-for-the-lease.md), while 3001 was mended. It was not run on the real programs.

**How it showed.** An operator drops a dead archive from the file, or names a new bucket in its place, and restores. The old desks return, and reach only that archive and the authorities. They confirm chat until their successor is up.

**The cause.** It is `--without` by another way, and the restore did not know which archives the cell had.

**The fix.** Each beat's record names the cell's archives, beside its members. A restore that lacks one needs `--desks-are-off`. The field is optional, so no level changes.

**The test.** `TestAnArchiveThatMayGetNoClaimTakesTheOperatorsWord`.

**The second fix.** An image of a folder's whole disk passed for that folder, since it keeps the time of birth. A folder is now known by its device, inode and birth, and the kernel's boot ID. So it passes only on the machine that used it, until that reboots. `TestAnImageOfAFoldersDiskTakesTheOperatorsWord` shows it. An archive that the restore does not know of no longer clears a lease alone: see [Every archive must answer](../every-archive-answers.md).

**What is left.** An earlier release's log names no archive. See also 3621.

**The cost.** About a hundred bytes in each beat. After a reboot, a restore with a folder takes `--desks-are-off`.
