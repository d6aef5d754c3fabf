# 1230: an incomplete backup kept deleted conversations for good

**Found by** the second outside test of the operator's tools.

**How it showed.** After one backup with a cell down, `spool.next.incomplete` stayed, and the folder gave up nothing.

**Cause.** Nothing removed that file.

**Fix.** A whole backup removes each incomplete one that it is known to follow from, in every cell. That holds for those that the earlier release left.

**Test.** `TestAWholeBackupRemovesOnlyTheIncompleteOnesThatItFollowsFrom`.

**Cost.** It reads each such file through. One from before a restore or a finished upgrade stays, and is named.
