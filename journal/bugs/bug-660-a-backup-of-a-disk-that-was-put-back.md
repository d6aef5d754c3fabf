# 660: the backup of a disk that was put back destroyed a later one

**How it showed.** A lone desk's disk went back to a snapshot. The next backup replaced the one that had a later tip, took that tip's document out of the folder, and said that all was well.

**The cause.** A backup was taken to follow another if both had the same cluster's name and one value in common. An earlier state of the same cluster has both.

**The fix.** Each backup carries a *counterfoil*, a random name. The node saves that in the spool once it has taken the copy, and later backups carry those too. One backup replaces another only if it has the other's counterfoil.
Otherwise the earlier is kept, and its documents with it. The rule about values in common is gone.

**What lost.** Revisions: the old disk catches up. The marks of cold starts: a machine that is put back with its memory makes none. A counterfoil saved before the copy: the disk could go back to between the two.

**The tests** are `TestABackupOfADiskThatWasPutBackContinuesNoLaterOne` and `TestOnlyTheLatestBackupsStayOnRecord`.

**The cost.** One write for each backup, and up to 1,000 small records, under `b/`. A backup is kept, though it need not be, if it is from before this change, if its counterfoil could not be saved, or if 1,000 others have been taken since.
They are written at level 3 too: an earlier program passes over them, in a spool and in a backup. To wait for level 4 would keep every backup until then, or leave this bug.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** on the real programs, with the build before this change: backups in a mixed cluster, going back, refilling a desk, and the earlier program's restore of a later backup. None took a counterfoil for damage, and one backup was kept needlessly. Three backups of a full disk each replaced the last.
