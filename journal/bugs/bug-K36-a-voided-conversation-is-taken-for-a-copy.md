# K36: a voided conversation from before level 5 is taken for a copy

**Found by** [the attack on sealing](../sealing-attacked.md).

**How it showed.** Nobody could write in a restricted one until its readers were set again.

**The cause.** Voiding gives it another ID, and a program writes under only one ID for each source that has had an audience.

**The fix.** An ID with the very same team and audience adds no reader, and takes the claim over.

**The test.** `TestARestrictedConversationUnderANewIDIsNoCopy`.

**The cost.** A digest in each claim.

**What is left.** K36 stays open. The old ID gives a 404, and notes count as unsigned. The audience must still be set again if the history comes in several answers, or if an earlier program made the claim.
