# 245: a long answer on a slow link is still begun again, and can miss its deadline (open)

This is what is left of [436](bug-436-a-long-answer-begun-again-for-ever.md).

**How it showed.** The link between two cells carried 2 Mbit/s, so an answer of 2 MB takes some eight seconds. Of two calls with 20 s each, both were served four times. One took 19 s, and one failed.

**Cause.** The first two tries drop the answer at the gate's refusal of a second copy, and the third waits for only five seconds more.

**Why it is open.** It was found too late for a fix to be tested. A try could go on for as long as its answer's bytes arrive.

**Test.** `TestALongAnswerIsNotDroppedForARefusal`, marked.

**Found by** a tester of the fix for 436, on the real programs.
