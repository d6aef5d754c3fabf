# 3681: a desk that is only a little short of processors can keep its sessions for up to a minute

**Found by** `crowded-desk`, after [3046](bug-3046-a-starved-desk-kept-its-sessions.md) was mended. The slow desk led for 31 s and kept its shards for 56, and 1,730 sessions opened late. The run met its limits.

**Cause.** Its commits swing between 10 and 500 ms, so their median seldom stays over 200 ms for long.

**Mended for a desk that does not lead.** If its waits for a processor are four times the others', the bar is 100 ms. Its commits must still take four times as long as theirs. The test is `TestANodeThatAlmostCopesWithdrawsOnlyIfItIsShortOfProcessors`.

**Open for a leader,** which slows every desk's commits alike: `TestALeaderThatAlmostCopesGivesWay`. See [why](../one-verdict.md#what-stands-in-the-way).

**Cost.** Such a desk withdraws though it might have coped, and the other two carry its share.
