# 435: a call to a slow cell was begun again for ever

**Found by** a tester of the fix for 174, by reading, and then on the real programs.

**How it showed.** The link to a cell took 600 ms, and a sync on its disks 200 ms. Of 24 edits through another cell's desk, 18 failed after 20 s. Before 174 was mended none failed, and each took three seconds at most.

**The cause.** Pings over such a link run out of time, so a second copy of each call goes to the next node. The gate refused it at once, since the first had entered.
That refusal was the caller's first answer. It dropped the first copy, which was only waiting to be saved, and began a new try, which went the same way.

**The fix.** The gate shuts a try out when one of its copies is about to be answered, and no longer when it enters. Until then the caller can have made no later call, so no copy is late.
That also removes the rule for a copy that enters twice.

**The test.** `TestASlowCallIsNotBegunAgainForItsSecondCopy`, which fails without the fix.

**The cost.** None. Both copies are served, as before 174.
