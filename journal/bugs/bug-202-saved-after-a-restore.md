# 202: after a restore, what was lost was shown as saved

**How it showed.** With the history withheld, or the archive down, a reconnection showed "Saved by the newsroom" and "Received in full" for what the restore had lost.

**The cause.** Whatever a return did not bring back was taken to be safe, if the return had a reason to leave things out.

**The fix.** With the archive down, the gap's counts say what can still be there, and the rest is marked as lost. A withheld history has no counts. So all that was sent before is marked
"may no longer have", and offered again, if the session failed because the service had forgotten some of it, the cell's era has changed, or the newsroom has forgotten the choice.
Otherwise the words now say that it was saved earlier, and that the newsroom has not said whether it still has it.

**The test.** `TestASourceWithoutItsHistoryIsToldWhatARestoreLost`, whose three cases fail without the fix. The first case now passes.

**The cost.** With no history, what survived a restore is doubted too, and so is everything once another device has returned and the old session is gone. The newsroom may then get it twice.
A session saves its era, which is part of version 3 of the source's folder.

**Attacked.** If the session had ended before the restore, and the source reconnected before the gateways had the new era, nothing was doubted. The newsroom now gives its era itself, in `heard`.
The test's second case no longer waits for the gateways: their authority never tells of the new era. `TestWithNoRestoreAWithheldHistoryIsNotDoubted` is the control. See also 275.

**Found by** the outside review of 2100203, where it looked at the promises.
