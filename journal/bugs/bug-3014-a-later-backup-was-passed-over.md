# 3014: `restore --stale` passed over a later backup

**Found by** the outside test of the operator's tools. **It showed** so: with a small temporary folder it exited with 0, and the older log.

**Cause.** The backup was dated by a rehearsal, whose error was dropped.

**Fix.** The backup is read through for its time, and nothing is written. If it cannot be read the restore fails, and says how to take the log.

**Test.** `TestABackupThatCannotBeReadIsNotPassedOver`, `TestARestoreNeverPassesOverWhatMayBeLater`.

**Cost.** None: a reading replaces a rebuilding. To restore the log beside a damaged backup, name no folder.
