# 2540: two old disks start without the third

**Found by** [a comparison of the promises](../outside-check-level-7.md) with 5bf3af76's. It was not run on the real programs.

**How it shows.** One desk of three is out of reach, and both other disks go back to after the log's last beat. The two start, and serve without confirmed writes that the third still has. One old disk and old archives do the same. 5bf3af76 waited for the third.

**Cause.** That is the price of [absence notes](../absence-notes.md#what-the-old-rules-kept-and-these-can-lose). The fault model names it under limit 2, but the third desk is a witness, and the earlier design did better.

**Fix.** In part. A disk that is [seen to be a copy](../copies-that-show.md) no longer counts. What is left takes snapshots, or both archives, and is put there as a limit.

**Test.** `TestTwoCopiedDisksWaitForTheThird`. `TestWhatNotesCanLose`, in `model`, shows what is left.
