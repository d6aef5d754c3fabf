# 2981: a replaced cell that woke with no archive in reach confirmed chat

**Found by** an attempt to break the restore, and again by the outside record of the tip line.

**How it showed.** The desks were off during a restore. They started again, cut off from the archives, and confirmed replies that the restored cell lacked.

**The cause.** Once the leader had found every archive down, the authorities' word began a new lease. They know nothing of a claim.

**The fix.** Their word only continues a lease that an archive began. A start, or six seconds without most of them, ends it. See [one rule for the lease](../one-rule-for-the-lease.md).

**The test.** `TestANodeThatReturnsAfterItsRecoveryConfirmsNothing`, `TestAfterABreakTheNetworkVouchesOnlyOnceAnArchiveHasAnswered`, and the seeded `TestNoEarlierNodeConfirmsOnceARecoveryHasSucceeded`.

**The cost.** If the whole cell restarts, or loses the authorities, while every archive is down, chat waits for an archive.
