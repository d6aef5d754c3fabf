# 3546: an emptied bucket clears a replaced desk's lease

**Found by** the second outside test of the lease and the cold start.

**How it showed.** A desk is cut off, and restored elsewhere with no flag. Before the successor starts, one bucket is emptied. The old desk reaches that and the authorities, but not the other bucket. It confirmed 38 and 45 replies in two runs, all lost. 84cdfc99 lost 42.

**The cause.** `lookForClaim` in `archiver/lease.go` takes a listing with no objection for one with no claim. The desk also refills the bucket, which then looks sound. It is 3404's mistake, in the lease.

**The fix.** [Every archive must answer](../every-archive-answers.md) after a break that a restore could fit into, so one claim that is left stops the desk. To count only an archive that shows the cell's own log was not enough: in the model, one that is put back does.

**The tests.** `TestAnEmptiedBucketClearsNoLease`, `TestAfterABreakTheNetworkVouchesOnlyOnceEveryArchiveHasAnswered`.

**The cost.** A cell that loses the authorities for over 20 s while an archive is down waits for that archive, or for `proceed`.
