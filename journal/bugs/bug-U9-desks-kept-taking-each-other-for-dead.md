# U9: desks kept taking each other for slow or dead, five minutes after the last fault

**Found by** check 27567, on starved processors. The run never reached its audit.

**Cause.** Not proved. Three things could keep such a state going. A starved desk was taken back whenever it looked well while idle. Shards were handed to it however slow it was. And it could end the others' tenures, as it did once in `crowded-desk`.

**Fix.** [One verdict](../one-verdict.md) ends all three. The in-sync set no longer judges speed either.

**Tests.** `TestAMajorityKeepsItsShardsHoweverManyFallSlowInTurn` and `TestANodeThatIsSlowOnlyUnderLoadComesBackEverMoreSeldom`.
Seed 27567 passed once with the verdict, on two threads that it shared with compilers and tests. The old code was not run beside it.

**Cost.** As for 3046.
