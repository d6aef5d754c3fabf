# 1113: with sites named, one site's silent relays stop everything

**Found by** the outside test of the core. With two sites, and one site's relays behind a firewall, nothing passed for 150 s while the authorities listed all six relays as working.

**Cause.** Probes kept to the rule for sites, which refuses a path that is all in one site. That was the only path that worked. With no probe back, no relay can be blamed.

**Fix.** While no probe returns, the probes of suspects are drawn with no rule for sites (`detector.controls`). The survey keeps the rule. [1114](bug-1114-probation-never-ends.md) had the same cause: the search left out what it had no reason to leave out.

**Test.** `TestTheOnlyLivePathIsFoundWithinOneSite`, and `TestAfterAnySilencesALiveNodeInEachTierIsEnough`, which draws silences and sites at random. Both fail without the fix, and passed on 100 seeds with it.

**Cost.** During a total outage a relay can tell some probes by their neighbours. Where there are only two sites, every path has a relay of each, so one site can cause that outage. If it then passes only paths of its own, the probes cannot tell it from a
broken link between the sites, and either site may be evicted. That could already happen by luck, and can with no sites named.

**What was tried.** Nothing else.
