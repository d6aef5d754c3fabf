# 636: the first backup after an upgrade replaced the only way back

**How it showed.** A desk was backed up, upgraded from level 3 to 4, and backed up to the same folder. That replaced `spool.backup`, and the earlier release refused the only one left as newer.

**Cause.** A backup replaced any earlier one of the same cluster that it followed from, whatever its level.

**Fix.** It replaces only one of its own level. The other is kept as `spool.backup.kept-1`, like one from before a restore.

**Test.** `TestABackupAfterAnUpgradeIsFinishedContinuesNoneFromBefore`, which fails without it. On the real programs, with one desk, a build that knows only level 3 then restored the kept file.
Both conversations were whole, though one had been deleted since the upgrade, and two more backups taken.

**Cost.** One more file for each upgrade. Until the operator deletes it, the folder keeps the parts of what is deleted, and each backup says so.

**Attacked** on the real programs, with two cells and a bucket. Five backups at level 3, by two builds, left one file. Three after `finish-upgrade`, from either cell, left `spool.backup` and `.kept-1`.
A restore took `spool.backup`: nine conversations were whole, and a deleted one stayed deleted. A build that knows only level 3 refused that file, and restored the kept one once it was copied into its place, with all eight of its conversations whole. Nothing was found.

**Found by** a tester of the operator's tools, by reading.
