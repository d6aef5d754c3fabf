# 3681: a desk that is only a little short of processors can keep its sessions for up to a minute

**Found by** `crowded-desk`, after [3046](bug-3046-a-starved-desk-kept-its-sessions.md) was mended. The slow desk led for 31 s and kept its shards for 56, and 1,730 sessions opened late. The run met its limits.

**Cause.** Its commits swing between 10 and 500 ms, so their median seldom stays over 200 ms for long.

**Not mended.** See [what stands in the way](../one-verdict.md#what-stands-in-the-way).

**Test.** None but the scenario.
