# 187: a backup that lacked a cell replaced one that had it

**Found by** a tester of the operator's tools, on the real programs.

**How it showed.** While one cell was down, `spool.next.incomplete` was the only fresh copy of the others. A second cell lost its disks, and that night's backup replaced the file with one that lacked both.

**The cause.** The rule that no backup destroys one that may hold more was applied to the name that was asked for, and not to the one that an incomplete backup takes.

**The fix.** It is applied to both. An incomplete backup that has a cell which its successor lacks, or is from before a restore, is kept as `.incomplete.kept-1`. That needed [186](bug-186-an-incomplete-backup-was-called-damaged.md).

**The test** is `TestAnIncompleteBackupReplacesNoneThatHasMoreCells`.

**The cost.** An incomplete backup is read back, and so is the one before it. Each further cell that goes down leaves one more file, for the operator to delete.
