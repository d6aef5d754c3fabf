# 3001: a replaced desk went on confirming while it reached any one archive

**Found by** the outside test of the operator's tools.

**How it showed.** A lone desk had a folder and a bucket, and its site was cut off. The cell was restored on a new machine. The old desk confirmed 10 of 10 replies from its office, and all were lost.

**The cause.** Any one archive renewed the lease, and a write that any one had needed none. The claim went to another folder of the same name.

**The fix.** Without the authorities it takes every archive, for both. That desk could still hear the authorities again and not the bucket. So a restore that finds a folder with none of the log, or is given `--without`, needs `--desks-are-off`. See [one rule for the lease](../one-rule-for-the-lease.md).

**The test.** `TestAfterABreakTheNetworkVouchesOnlyOnceAnArchiveHasAnswered`, `TestAnArchiveThatMayGetNoClaimTakesTheOperatorsWord`, `TestAnArchiveIsLeftOutOfARestoreOnlyOnTheOperatorsWord`.

**The cost.** Chat waits while one archive and most authorities are down.
