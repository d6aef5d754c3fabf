# 1277: the attack `upload` starts its clock late

**Found by** a run of that attack, in [the refused work](../refused-work.md).

**How it showed.** It reported uploads as faster than they were.

**The cause.** Its clock started when the write returned, which is once all but a window has gone.

**The fix.** The clock starts before the write.

**The test.** None. The attack was not run again.

**The cost.** None.
