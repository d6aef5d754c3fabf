# 3503: a desk that started while a folder archive took no writes froze altogether

**Found by** the outside test of the mends for disks.

**How it showed.** With the mirror's file system frozen, the desk logged "serving", and then the whole process stood still until the thaw.

**Cause.** `garbage.Bound` set the timers' slack with `AllThreadsSyscall`, which stops the world until every thread has taken a signal. The log's first put was by then stuck in the disk, so its thread took none.

**Fix.** `garbage.Opening` sets it, before the node has begun any work. Later threads inherit it. Nothing else makes that call.

**Test.** `TestTimersAreSlackenedBeforeTheNodeOpens`.

**Cost.** The slack of a millisecond also applies while the spool opens.
