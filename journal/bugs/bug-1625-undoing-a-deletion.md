# 1625: the manual's way to undo a deletion deleted again

**Found by** the fourth outside test of the operator's tools.

**How it showed.** An earlier spool was restored to an empty bucket, from a folder that a later backup had been written to.

**Cause.** Every backup copies the memos to its folder, even one that then fails.

**Fix.** A restore copies no memo that would delete a conversation or a document of the spool that it restores. A sound bucket has those memos itself, and so the deletions hold. One that lacks any is given a gap, and the cell takes the safe side. Later voidings and restrictions are copied as before.

**Judged on paper.** To copy memos only once a backup has succeeded misses a spool that is kept in the folder. To make no deletion again while in doubt would undo those that a mended bucket does know of.

**Test.** `TestAFailedBackupDoesNotHaveARestoreToAnEmptyFolderDeleteAgain`.

**Cost.** A restore reads the spool's backup once more. If the bucket is lost, a deletion that only a failed backup had copied must be made again, like any other since the spool's backup.
