# 641: the manual's own commands overwrote a good backup

**How it showed.** The commands for a restore copied the operator's backup to the desk's `/root/backup`, over the newer one that was there.
By reading, three more did the like. The daily copy wrote over the only one away from the desks, even if it was then cut off, or held less. So did the copy of a salvage.
And a kept file was to be renamed `spool.backup`, over the one of that name.

**Cause.** The programs destroy no backup that may hold more, but `scp` and `mv` know nothing of that.

**Fix.** The restore's commands stop if the machine has a backup, and list it. A copy from a desk goes to a new folder, and takes the name `~/backup` only once it is whole; the earlier one is kept. A kept file is copied with `--backup`.

**Tests.** `TestTheManualCopiesNoBackupOverAnother`, `TestTheManualFetchesNoBackupOverAnother` and `TestTheManualKeepsTheBackupThatAnotherFileReplaces` fail with the earlier manual.
On the real programs the restore stopped, with the desk's backup unchanged, and two daily copies kept those before them.

**Cost.** The operator's computer keeps each day's copy until it is deleted.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** by reading the commands, and by restoring an incomplete file with the new `cp` on the real programs. Nothing was found. The three tests fail with the earlier manual.
