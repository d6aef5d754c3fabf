# 1094: `open` takes 84% of a disk with large clusters

**Found by** the outside test of ordinary inputs.

**Cause.** Each name counted for 16 KiB, whatever the disk's unit.

**Fix.** It counts for at least what a short file takes there.

**Test.** `TestOpeningTakesAtMostHalfOfADiskWithLargeClusters`. The form for Windows was compiled, and not run.

**Cost.** None.

**What was tried.** On paper: the block size of `statfs`. On ext4 with bigalloc that is not the cluster's.
