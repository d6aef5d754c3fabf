# 242: a deleted conversation's row marks a new one's tip as read (open)

**How it showed.** An editor had the inbox open. An administrator deleted a conversation, and its source reconnected and sent a new tip. The editor then gave *Mark read* on the old row, and the new tip counted as read.

**Cause.** Since [182](bug-182-a-row-deleted-another-conversation.md) a row says when its conversation began, but only a deletion heeds that. `withoutNews` compares how much has arrived, and both had one message.
By reading, a mark as spam, a label and an assignment land on the new one too. It was so before 182 was mended.

**Why it is open.** It was found too late for a fix to be tested. `withoutNews` could leave out a row whose conversation began at another time.

**Test.** `TestARowMarksNoOtherConversationUnderItsCodenameAsRead`, marked.

**Found by** a tester of the fix for 182, by reading, and then on the real programs.
