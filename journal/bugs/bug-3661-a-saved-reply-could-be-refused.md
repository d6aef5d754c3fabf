# 3661: a reply that was saved could be refused as busy

**Found by** reading, while the work that waits was being bounded.

**How it showed.** A call is made again after a failover. If its first copy had been saved, and replies were queueing, the second was refused, which says that nothing was saved. An editor who then reworded the reply would send both.

**Cause.** The budget was asked before the message's ID was looked up.

**Fix.** A submission whose first message is filed already is never refused for the budget.

**Test.** `TestAFloodOfRepliesToOneConversationIsPushedBack` repeats a saved reply while the conversation is being refused.

**Cost.** One look at the conversation's marks for each refusal.
