# 3571: a control of the attack `alone` failed by chance

**Found by** `make test`, once: with the gateway's number planted in each block, the attacker's AUC was 0.535.

**The cause.** The attacker learns from the first half of the blocks, which were in the order of their sources. Each source keeps to two gateways of four, so seven sources can miss one. With made-up blocks in that order, the control failed in 9 runs of 4,000. The failing run's gateways were not recorded, so this is the likely cause, and not a proved one.

**The fix.** The blocks are shuffled. The control then failed in none of 4,000. The real attacker learns from every gateway too, so it is no weaker, and no limit has changed.

**The test.** `TestShortForms/alone`.
