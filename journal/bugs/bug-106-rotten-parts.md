# 106: `move` and `restore` succeeded with parts that were rotten or missing

**How it showed.** [whole-backups.md](../whole-backups.md) had mended `backup` and a full `restore`. A second `move` still passed over a part that the first had copied badly.
`restore --archive-only` succeeded while parts newer than the backup stayed lost. A backup that lacked parts replaced the spool of one that was whole, which may alone have had what was folded into them.

**The causes.** A move took a name for a copy. A mend went by the backup's spool, and not by the desks'.

**The fix.** A move's last run reads every part in its new place. `--archive-only` takes a backup of the running spool, and reads all that that needs; if a cell cannot be asked it says so, and goes by the backup.
While parts are lost, the last spool from before is kept as `spool.backup.before-loss`.

**The tests** are `TestAMoveReplacesWhatAnEarlierRunCopiedBadly`, `TestMendingAnArchiveNamesWhatTheDesksNeedAndTheBackupLacks` and `TestTheLastBackupBeforeALossIsKeptUntilOneIsWholeAgain`.

**The cost.** The desks are stopped for as long as it takes to read the whole archive. A mend needs room for one backup of the spool.

**Found by** the outside review of 2100203, where it looked at the newsroom, the store and the project's own admissions.
