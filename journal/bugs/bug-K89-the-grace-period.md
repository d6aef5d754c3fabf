# K89: a quiet source waits up to 31 s before it hurries a refill

**Found by** `site-lost`.

**The cause.** The source counts on its surviving blocks to tell it of a waiting reply. But the intake could spend them all on one burst, and if that was lost, nothing told it.

**The fix.** The last six [go a pair at a time](bug-K86-a-burst-takes-the-whole-stock.md), within the grace period.

**Left.** If those are lost too, the reply waits for the period's end. After a restore no block survives, and it waits for the source's turn in 30 s. Both waits keep all sources from refilling at once, which has [made a collapse](../long-tail.md#first-aid). No shorter one was tried.

**The test.** `TestABurstDoesNotTakeAllThatALostSiteHasLeft`.
