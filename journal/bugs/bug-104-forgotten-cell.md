# 104: a cell whose desks were all gone was forgotten, and its backup replaced

**How it showed.** With cell 1's only desk revoked or replaced, `status` and `backup` succeeded with one cell, and the backup replaced the only copy of the other.

**The causes.** A cell was known only by its nodes. And a backup replaced any earlier one, unread.

**The fix.** A cell stays known while the roster has it, if a node remembers it or the root ever signed for one of its desks. A backup is read back, and compared with the earlier one (`internal/command/backupfile`).
It fails if that has a cell which it lacks, and which is not known to be retired. The earlier one is kept under another name unless the new one continues the same clusters.

**The tests** are `TestACellOutlastsItsDesks`, `TestABackupThatKnowsOfFewerCellsReplacesNone` and `TestNoBackupDestroysOneThatMayHoldMore`.

**The cost.** Both backups are read once more. If a retired cell leaves the roster before the next backup, that fails until the operator moves the earlier one away. The first backup after a restore keeps a file that the operator must delete.

**What failed.** Comparing clusters by their names alone: `create` gives the same name to an empty cluster at the same addresses. That one is told by having no value in common.

**Attacked.** At first it also had to have fewer values. So once a cluster that was created by mistake had outgrown the lost one, its backup replaced that one's. `TestNoBackupDestroysOneThatMayHoldMore` has that case now.

**Found by** the outside review of 2100203, where it looked at the operator's tools.
