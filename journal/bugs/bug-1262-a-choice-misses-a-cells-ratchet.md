# 1262: a choice is sealed before another cell's ratchet is known

**Found by** reading, beside K66, in [the refused work](../refused-work.md).

**How it showed.** A source voided its codename in one cell while that had yet to hear from another. A restore of the other then brought an earlier conversation back, and the codename opened it.

**The cause.** Cells convert apart. A decision was sealed once, under the ratchets that were at hand.

**The fix.** If one is lacking, a chore seals the decision again when it has come.

**The test.** `TestAChoiceHoldsInACellWhoseRatchetCameLate`.

**The cost.** The source does not wait for that, but its lookup key does, in the spool.
