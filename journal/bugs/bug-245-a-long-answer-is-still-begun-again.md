# 245: a long answer on a slow link is still begun again, and can miss its deadline

This is what is left of [436](bug-436-a-long-answer-begun-again-for-ever.md).

**How it showed.** The link between two cells carried 2 Mbit/s, so an answer of 2 MB takes some eight seconds. Of two calls with 20 s each, both were served four times. One took 19 s, and one failed.

**Cause.** The first two tries drop the answer at the gate's refusal of a second copy, and the third waits for only five seconds more.

**Fix.** An answer whose bytes are arriving is a sign of life. No refusal drops it until it has stood still for five seconds, and while it flows no further copy is sent, which would only share the link.

**Test.** `TestALongAnswerIsNotDroppedForARefusal` and `TestAnAnswerThatIsArrivingIsNotAskedForElsewhere`, over a link of 2 Mbit/s. Both fail without the fix.
The first replaces the marked test, whose node sent nothing for 20 s and failed every ping. That is just what a node does that is cut off from its cell, and must not be waited for.

**Cost.** If a node is paused in the middle of an answer, a call can wait up to five seconds longer.

**Its limit.** A refusal that overtakes even the answer's first byte is handled as in 436.

**Attacked.** On the real programs at 2 Mbit/s: 2 MB took 8.6 s and was served once. Four calls at once all got through, with one served twice. With each of three nodes paused in turn, 1.5 s into a call for 1 MB, it took at most 12 s.
A second reader agrees that the marked test was wrong, since its node could not be told from one that is cut off. The new one still asks that the call be served once.

**Found by** a tester of the fix for 436, on the real programs.
