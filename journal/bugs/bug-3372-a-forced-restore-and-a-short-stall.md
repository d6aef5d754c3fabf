# 3372: a forced restore could end while the cell stood still for less than a break

**Found by** `model/stalls_test.go`, once forced restores were searched again. It was not run on the real programs.

**How it showed.** A cell stalls for 5 s from the claim. The restore has outwaited the lease by then. The cell has had no break, and confirms until its next beat.

**The cause.** The authorities' word now lasts 6 s, and a forced restore waited 4.5 s.

**The fix.** If they still hear the cell, a forced restore reads the log last 10 s after its claim.

**The test.** `TestAStallOutlastsNoLease`, with the plant "a forced one outwaits only the lease".

**The cost.** Up to 5.5 s more for such a restore.
