# Bug 1073: a search misses a lost part in silence

**Found by** the outside test of sealing, that of the operator's tools, and the outside check of the record.

**How it showed.** A search found nothing and called itself complete, both during the loss and after `restore --archive-only`.

**The cause.** Lost entries counted as fetched, and mending the archive changes no stamp.

**The fix.** A row says where its first lost entry is. Searches count such rows in `Gaps.Lost`, and the program asks for those entries again every ten seconds.

**What lost.** To treat a lost entry as an unavailable one. One loss that is never mended would then fail `/readyz`, and refuse every sharing of keys, for good.

**The test.** `TestASearchFindsWhatWasLostOnceItIsMended`.

**The cost.** Up to ten fetches a second from each program, for as long as a loss lasts.
