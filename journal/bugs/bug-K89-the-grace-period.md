# K89: a quiet source waits up to 31 s before it hurries a refill

**Found by** `site-lost`.

**The cause.** The source counts on its surviving blocks to tell it of a waiting reply. But the intake could spend them all on one burst, and if that was lost, nothing told it.

**The fix.** The last six [go a pair at a time](bug-K86-a-burst-takes-the-whole-stock.md), within the grace period.

If those were lost too, and the source's one early supply, the reply waited for the period's end. The source's slots are now [brought forward one at a time](../lost-sites-tail.md) from 10 s on, and the reserve's tries are sized by what a block is worth.

**Left.** Random loss allows only a bound in probability: by the simulation one full run in three still has a reply of 12 to 15 s. After a restore no block survives, and a reply waits for the source's turn in 30 s, which keeps all sources from refilling at once.

**The tests.** `TestABurstDoesNotTakeAllThatALostSiteHasLeft`, `TestALostSitesSuppliesComeSteadilyAndNoneHurries` and `TestASessionCanBringForwardOnlyAFewSlotsAndOnlyAfterALoss`.
