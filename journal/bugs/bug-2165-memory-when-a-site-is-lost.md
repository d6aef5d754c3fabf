# 2165: an intake node went over its memory when a site was lost

**Found by** full-size runs of `site-lost`, in which a node took 1,489 to 1,586 MiB against a limit of 1,536.
[Full size, after the step to level 7](../full-size-level-7.md#with-the-archives-log) has the first.

**What holds it.** In a heap profile at a fifth of the size, the largest part was raft's log, which is kept for the node that is away: 56 MB of 136. Next came the blocks of the sessions taken over. The archive's log did not show.
At full size the two nodes that stayed had 630 MiB live, and 1,090 with garbage. The runtime held over 100 more, and 50 to 100 of files were mapped in.

**Fix.** Only the heap had a bound. Now all that the runtime holds has one, of 1,280 MiB, unless the live heap needs more.
In one run with that, samples a second apart showed no node above about 1,300. **But its peak was 1,515,** at a moment that they missed.

By reading, that is the node that comes back. While etcd builds the index of a spool that it was sent, it maps in the whole file, and holds the lock that the unmapping needs. That node then had 975 MiB, most of it garbage.
So mapped files beyond 128 MiB now come out of the same bound. **That has not been run at full size,** and the bug stays open until it has.

**The test.** `TestTheLimitMakesRoomForMappedFilesAndNeverChokesALargeHeap` checks only the arithmetic.
