# 3046: a desk that was short of processors kept its sessions, and made newcomers work for 100 s

**Found by** the runs at full size (`ladder`, `crowded-desk`), and by the outside test of the cell's limits, with a quota of 2 ms in 100.

**Cause.** A desk withdrew only for waits of 400 ms for a processor, which a quota with short periods never shows. Waits of 100 ms even protected it. Once it had no shards it looked well, and took them back. Its slow commits meanwhile raised the price at its door.

**Fix.** [One verdict](../one-verdict.md), by its commits' time beside the others'. It stays out until its commits and its waits are level with theirs. The door counts only strain that most desks share.

**Tests.** `TestTheOddOneOutWithdrawsOnceAndStaysOutUntilItIsLevel`, `TestNobodyWithdrawsWhileMostAreStrained`, `TestANodeWhoseWorkQueuesGivesUpItsShardsUnlessMostNodesDo` and `TestStrainThatMostNodesAreSparedSetsNoPrice`.

**Cost.** Two desks carry half as much again. The odd one leaves the view, which loses the packets on their way to it.
