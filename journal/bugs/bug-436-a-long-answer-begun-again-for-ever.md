# 436: a call with a long answer was begun again for ever

**Found by** a tester of the fix for 435, by reading, and then on the real programs.

**How it showed.** The link between two cells carried 5 Mbit/s. A `Call` with an answer of 2 MB was served 20 times, and failed after 20 s. So did one of 1 MB over a link of 600 ms.
Before 174 was mended, each took about seven seconds at most. Lanternpost's answers between cells are short.

**The cause.** Pings wait behind the answer, so a second copy goes to the next node. The gate refuses it, since the first has been answered. That refusal is short, and overtakes the answer.
The caller dropped the answer and began a new try, which went the same way. 435 had mended only the time before the answer leaves.

**The fix.** From a call's third try on, a refusal waits for the copies that are still out: 5 s, and 5 s more at each try. What the gate lets in is as before.

**The test.** `TestALongAnswerIsNotDroppedForEverForARefusal`, which fails without the fix.

**The cost.** Such a call is still served about three times. A third try that is refused while another of its copies is stuck at a silent node is held up for 5 s.

**What was considered.** Waiting from the first try would add those seconds whenever a node is paused and the stamp is old. Keeping the first copy alive beside a new try would leave a copy of the new one that can be late.
