# 805: after going back, a spare would have kept its time of day

**How it shows.** By reading. Since the fix for [244](bug-244-two-conversations-of-one-day-after-a-salvage.md) a spare has the time of opening, and blurring saves it again. The earlier program blurs only the head.
So if that did the blurring, during an upgrade or after going back, the spool kept the time at which a quiet conversation began.

**Fix.** A spare has only the day until the spool is at level 4.

**Test.** `TestASpareHasNoTimeOfDayUntilTheUpgradeIsFinished`, which fails without it.

**Cost.** 244 is mended only for spares that are saved once the upgrade is finished.

**Found by** a tester of the fix for 244, by reading.

**Attacked** by reading alone. A step already waited for the node to start, so asking for the level adds no wait. Nothing was found.

**Attacked** again, on the real programs, by losing every head and reading what the spares gave. Those saved at level 3 had only the day, from either program and after going back. Those saved after the finish had the time. No message was lost.
