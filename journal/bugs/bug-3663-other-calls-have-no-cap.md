# 3663: calls other than replies are bounded only by their deadlines

**Found by** reading, for [bounded work](../bounded-work.md). Editors' reads pass the turnstiles, and are dropped once their time is mostly gone, but any number may wait.

**Open.** A step may wait as long as it likes, so a fixed number of places could all be held for ever. It has not been seen to do harm.

**Test.** `TestCallsThatCannotBeAnsweredInTimeAreRefusedAtOnce`, which is expected to fail.
