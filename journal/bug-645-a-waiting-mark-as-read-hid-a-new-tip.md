# 645: a mark as read that waited at a restored cell hid a new conversation's tip

**How it showed.** A restored cell listed a deleted conversation, whose source had begun again in a cell that was down. A script sent a `PATCH` with `read` and a `length`, and no version.
When the other cell came up it was answered with 204, and the new tip, which nobody had seen, was read, and spam too if that was asked. That happened 8 times of 8. With no `length` it was a 409.

**Cause.** The desk read the conversation, to see what came after the length, before it held the request to what its cell lists ([183](bug-183-a-restored-row-stands-for-another.md)). That reading did the waiting.

**Fix.** It reads afterwards. On the real programs all 6 were then refused, the tips stayed unread, and each was served when it asked again.

**Test.** `TestAMarkingThatWaitsAtARestoredCellLeavesAnotherConversationUnread`, which fails without it.

**Cost.** It reads again if another editor gets in first.

**Found by** a tester of the fix for 183, on the real programs.
