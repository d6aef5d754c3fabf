# 3561: going back deleted a tip that nobody had deleted

**Found by** the second outside test of going back.

**How it showed.** A source was connected at Monday's backup and wrote before Tuesday's. The operator went back to Monday, `purge` deleted the empty conversation, and going back to Tuesday deleted it again, with its tip.

**Cause.** The fix of 3481 took a conversation that began before the two spools parted, and that the log lacks, as deleted. What the log deleted was shorter than what the backup has.

**Fix.** Where the log does not follow from the backup, going back refuses if the log lacks a conversation or a document, names those, and leaves them to `--undo`. `logOnceHad` is gone.

**Test.** `TestADeletionOutlastsEveryRestoreBeforeGoingBack`, to an earlier backup.

**Cost.** Going back reads the log twice, so that a refusal comes before the claim. After going back too far, the operator must name what is to come back.
