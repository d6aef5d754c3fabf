# 645: a mark as read that waited at a restored cell hid a new conversation's tip

**How it showed.** A restored cell listed a deleted conversation, whose source had begun again in a cell that was down. A script sent a `PATCH` with `read` and a `length`, and no version.
When the other cell came up it was answered with 204, and the new tip, which nobody had seen, was read, and spam too if that was asked. That happened 8 times of 8. With no `length` it was a 409.

**Cause.** The desk read the conversation, to see what came after the length, before it held the request to what its cell lists ([183](bug-183-a-restored-row-stands-for-another.md)). That reading did the waiting.

**Fix.** It reads afterwards. On the real programs all 6 were then refused, the tips stayed unread, and each was served when it asked again.

**Test.** `TestAMarkingThatWaitsAtARestoredCellLeavesAnotherConversationUnread`, which fails without it.

**Cost.** It reads again if another editor gets in first.

**Attacked** on the real programs, with one desk and no restore. Its test fails without it. While a colleague changed labels, 8 marks at an old length each left the later tip unread.
A negative length changed nothing, and an editor who was shut out got 404 at any length, as for no conversation.
Against a script that changes the same conversation with no pause, a mark with a `length` can lose its turn again and again: 5 of 12 took over 1.5 s, and 2 of 12 before the fix. Two longer runs stalled so, and were stopped. That is [925](bug-925-a-busy-script-keeps-a-page-from-opening.md).

**Found by** a tester of the fix for 183, on the real programs.
