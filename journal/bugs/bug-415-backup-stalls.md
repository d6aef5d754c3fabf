# 415: the daily backup filled the desk's disk, hung, or stopped at one part

**How it showed.** It wrote until the spool had no room. It waited for ever on one answer of the bucket. One part that could not be read kept the spool from being saved.

**The causes.** It had no limit of room or of time, and took any error for the whole archive's.

**The fix.** On the spool's own disk it fails once 1 GiB, or a tenth of the inodes, is left, and the manual asks for another disk. Each request, and each step of a listing, has a minute.
Up to 100 parts that cannot be read are named like damaged ones, and the rest is saved. `move` fails instead, since such a part may be sound.

**The tests** are `TestABackupLeavesTheSpoolRoomOnItsDisk` and `TestACopyOutlastsAnAnswerThatStallsOrFails`.

**The cost.** A bucket that takes over a minute for one part cannot be copied. The desks could not use it either.

**Found by** the outside review of 2100203, where it looked at the store and the newsroom.
