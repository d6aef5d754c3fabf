# 260: a restore did not name what a cell that it left alone had lost

**Found by** a tester of the operator's tools, on the real programs.

**How it showed.** One cell's disks and the bucket were lost. Another cell still served, and had given a receipt since the backup. The restore succeeded, every `/healthz` was green, and that document could not be opened.

**The cause.** The restore asked the serving cells what they need, and looked only for those parts that the backup needed too.

**The fix.** It looks for all of them, restores the rest, and fails with their names.

**The test** is `TestARestoreNamesWhatACellThatItLeavesAloneHasLost`.

**The cost.** It reads the serving cells' newer parts too, and may name one that is being deleted just then.

**Cells that cannot be asked.** One that is down fails the restore, by name. So does one that the root lists, and of which neither the backup nor the archive has a trace: `TestARestoreNamesACellThatIsNewerThanItsBackup`.
