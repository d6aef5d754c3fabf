# 687: audit lines lost a conversation that had opened while the time was ahead

**How it showed.** The network's only authority was ten minutes ahead while a source began. It was put right, and an editor labelled the conversation.
The next sweep took the conversation, the label and the time of day off that line.

**Cause.** A line that is over five minutes older than its conversation is taken to be about a deleted one of the same codename.

**Fix.** Such a line is dated at the conversation's opening. On the real programs it then kept its time, and so was not redacted.

**Test.** `TestALineKeepsAConversationThatOpenedWhileTheTimeWasAhead`, which fails without it.

**Cost.** Those lines are dated ahead, as their conversation is.

**Its limit**, by reading. A desk knows only the openings that its own cell has listed. A line that it writes about another cell's conversation is dated as before.

**Attacked** on the real programs. Such lines came in any order: [689](bug-689-lines-out-of-order.md). By reading, a search or a bulk action that takes in such a conversation shows that date too.

**Found by** a tester of the fix for 685, on the real programs.
