# 755: a backup of one cell passed for the whole newsroom

**How it showed.** One of two cells was restored, and its desks could not yet reach the mix network. A backup to a new folder had only that cell, said that it held the whole newsroom, and exited with 0.
So did one on a new cell that was not yet on the roster. In that state `restore --archive-only` succeeded without the other cell's documents, and `finish-upgrade` finished the new cell alone.

**Cause.** A node that has had no view, and remembers none, answers with an empty list of cells. The commands took that to say that there are no others.

**Fix.** An empty list says nothing. The backup is then written as an incomplete one, and fails. `restore --archive-only` goes by the backup, and `finish-upgrade` refuses.
A node that has a view always names its own cell.

**Test.** `TestANodeThatCannotSayWhichCellsThereAreGivesNoWholeBackup`, which fails without it. `TestALoneNodeWhoseCertificateHasRunOutGivesAWholeBackup` holds the cost down, and passed before too.
The restored cell's case was run again on the real programs: the backup failed, and the bucket got back every document, where it had lacked two.

**Cost.** A service of one cell cannot tell that it is one either. If none of its nodes has had a view since it started, its backup fails too, with all saved in the incomplete file.
A backup with no node running takes some seconds longer to fail.

**Not taken.** Going by the spool's register. A new cell's is empty, and a restored one's may be older than another cell.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** on the real programs, with one cell of three desks and the whole mix network stopped. A backup succeeded while any desk still had its view. Once all had restarted it failed, as the cost says, and `restore --archive-only` went by the backup.
The incomplete file was then restored, and every conversation and document was there. An upgrade was only read, not run. The test fails without the fix.
