# 3546: an emptied bucket clears a replaced desk's lease

**Found by** the second outside test of the lease and the cold start.

**How it showed.** A desk is cut off, and restored elsewhere with no flag. Before the successor starts, one bucket is emptied. The old desk reaches that and the authorities, but not the other bucket. It confirmed 38 and 45 replies in two runs, all lost. 84cdfc99 lost 42.

**The cause.** `lookForClaim` in `archiver/lease.go` takes a listing with no objection for one with no claim. The desk also refills the bucket, which then looks sound. It is 3404's mistake, in the lease.

**Open. The fix to try.** After a break, clear only by an archive that has since shown this cell's own log from before the break. One that was found empty counts only once every archive has answered.

**The test.** `TestAnEmptiedBucketClearsNoLease` is marked.
