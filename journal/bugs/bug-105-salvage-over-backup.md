# 105: a salvage replaced the last whole backup

**How it showed.** The manual salvaged to the daily backup's file, and then copied that over its other copy.

**The cause.** `salvage` replaced any backup, and its losses are known only as it writes.

**The fix.** It keeps the earlier file as `NAME.kept-N`. The manual gives it a folder of its own, and says when the backup is the better of the two.

**The test** is `TestNoBackupDestroysOneThatMayHoldMore`, and `TestTheGuide` runs the new commands.

**The cost.** One more file to delete.

**Attacked.** The first case, with a disk that reads mostly as zeros, was run again, and the earlier backup was kept.

**Found by** the outside review of 2100203, where it looked at the store.
