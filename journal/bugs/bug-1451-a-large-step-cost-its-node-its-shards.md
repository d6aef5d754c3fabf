# 1451: on a starved host, a large step cost its node its shards

**Found by** `TestAStepOfTooManyRecordsSaysToSplitIt`, once, under the race detector.

**How it showed.** A lone node lost its shard while it saved 45,000 records.

**Cause,** by reading. A tenure ends once a group is 30 s old, unless the node is *behind*. That takes a wait for processors, or entries that are applied one after another. One large entry shows neither.

**Fix.** A node keeps its tenure while it has committed entries to apply, since a majority has then answered. The others can take its shards as before.

**Test.** `TestANodeThatIsStillApplyingKeepsItsTenure`. The first failure was not seen again, before the fix or after.

**Cost.** A node whose disk hangs while it applies no longer gives its shards up by itself.
