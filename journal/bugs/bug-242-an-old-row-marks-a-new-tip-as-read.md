# 242: a deleted conversation's row marks a new one's tip as read

**How it showed.** An editor had the inbox open. An administrator deleted a conversation, and its source reconnected and sent a new tip. The editor then gave *Mark read* on the old row, and the new tip counted as read.

**Cause.** Since [182](bug-182-a-row-deleted-another-conversation.md) a row says when its conversation began, but only a deletion heeds that. `withoutNews` compares how much has arrived, and both had one message.
By reading, a mark as spam, a label and an assignment land on the new one too. It was so before 182 was mended.

**Fix.** That of [183](bug-183-a-restored-row-stands-for-another.md): a row names its conversation's version, and the owner holds every act to that. The inbox counts such a row as kept.

**Test.** `TestARowMarksNoOtherConversationUnderItsCodenameAsRead`, which fails without it.

**Cost.** That of 183.

**Attacked**, by reading. Nothing was found but 605. While an owner still runs the earlier program, it holds no mark as read or as spam to a version.

**Found by** a tester of the fix for 182, by reading, and then on the real programs.
