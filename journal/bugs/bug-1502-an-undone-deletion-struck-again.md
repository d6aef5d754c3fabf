# 1502: a deletion that was undone struck at the next restore

**Found by** the test of the fixes to restores.

**How it showed.** A deletion was undone by a restore to an empty bucket. The newsroom moved back to its first bucket, and restored a new backup. The conversation was deleted, with all that had been written since.

**Cause.** Nothing in the memo said that it was older than the backup.

**Fix.** That of 1501 keeps what was written since. Also, the memo has the time of its cell's last restore, and a spool keeps that of the last restore whose memos it has all heeded. No deletion from before that is made again.

**Test.** `TestADeletionThatWasUndoneIsNotMadeAgainOnALaterBackup`.

**Cost.** What came back because the bucket was lost stays, even if the bucket is found.
