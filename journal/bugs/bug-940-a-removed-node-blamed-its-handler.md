# 940: a node that had just been removed said that its handler had failed

**How it showed.** In seed 30012 of the check, a node was removed in the middle of a step. It warned that the handler had failed and would be called again, which the check counts as an alarm. Nothing was lost or late.

**The cause.** Reads fail as soon as the store stops, and its shards were lost only once their keeper had noticed. A handler's failure in between was put down to the handler.

**The fix.** A read that finds the store stopped loses its shard first, as a commit does. The check's alarms are as they were.

**The test** is `TestAShardIsLostBeforeAReadSaysThatTheStoreHasStopped`, which failed without that.

**The cost.** One more look at a context for each read.

**Attacked,** by reading only. A read and the fix look at the same context, which never comes back, so no read can say that the store has stopped and leave its shard standing, and no shard is lost early.

**Found by** a developer, with the check, while running the seed of [426](bug-426-two-of-three-wait-for-the-third.md) again.

**Attacked** again, on the real programs. Of five nodes, two were stopped and four removed, while twelve sessions' handlers took slow steps that read. None blamed a handler, and 1,098 echoes came once and in order.
Nor did any with the fix taken out, so that run shows only that it does no harm.
