# K23: a pipe took silence for "no more replies"

**Found by** a reading of the manual's limits, and then the outside test of clients' records.

**How it showed.** The newsroom stalled just after its first answer. A piped `chat` exited 0 with replies unprinted.

**Cause.** `CaughtUp` was a timer.

**Fix.** The intake's reports now say how much it has written to every stream, in a field that was zero for interactive ones. A source has caught up only when it has all that, and once in each life a report has shown it all acknowledged, so that no more waits for room. It asks for that report if none comes.

**Test.** `TestASourceHasCaughtUpOnlyOnceTheIntakeSaysThatAllHasArrived`, and the slow `TestAPipeDoesNotSucceedWithRepliesUnprinted`.

**Cost.** A few bytes in a report, and at times a round of questions after a start. An earlier service says only what its data frames show. A reply that the newsroom has not yet written to the stream, as while it waits for the archive, still has only the two quiet round trips.

**Not taken.** A flag in the reply, at which an earlier source would drop the packet.

**Ended** by version 5 of the tip line: see [told](../told.md).
