# 263: an old copy of the operator's folder gave two empty desks a vote

**Found by** a tester of the fix for [261](bug-261-an-old-folder-founded-an-empty-cluster.md), on the real programs.

**How it showed.** There was no archive. One desk of three was down while a source began, and the other two then lost their disks. From a copy of the folder made before the first install, `install.sh` succeeded.
`/healthz` was green, and the source's codename was unknown. From the latest folder the desks wait, and say that writes may be lost.

**The cause.** With no `founders`, only the archive was asked whether the cell had run. So both empty desks were laid out as founders.

**The fix.** Every desk is asked too. If one has a spool, `install.sh` stops, and says what to do.

**The test** is a case in `TestInstallGoesNoFurtherThanAFault`.

**The cost.** The first install must reach every desk, even if it is told to do only one. If it is cut off just as it has laid out the first spool, `founders` must be written by hand, as it then says.
