# 3912: a sound desk that is far from the others is never given shards again

**Open. Found by** the second outside test of the cell at its limits.

**How it showed.** Two desks were 130 ms apart, and a third 260 ms from both. After a restart, or 15 s of starving, the third had no shards for as long as it was watched, over two minutes. No check said why. 558a14e7 gave it its share within 19 s.

**Cause.** The fix of [3801](bug-3801-a-withdrawn-desk-never-came-back.md) calls a desk well below 200 ms, but `Burdened` withholds shards from 100. `farthest` takes off the trip to the leader, but not the leader's trip to its quorum.

**Fix to try.** In `Burdened`, use the bar that makes a desk odd: 100 ms only if its waits for a processor are long too.

**Test.** `TestAFarNodeThatIsWellMayBeGivenShards`, which is expected to fail.
