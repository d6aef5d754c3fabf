# 689: audit lines about a conversation that opened ahead came in any order

**How it showed.** A conversation began while the only authority was ten minutes ahead. That was put right, and an editor gave it seven labels, and then another conversation one.
The log listed them as 3, 0, 4, 5, 1, 2, 6, 7, where the newest should be first. Of two restrictions, nobody could have told which came last.

**Cause.** [687](bug-687-a-line-older-than-its-conversation.md) gave all such lines the same time, and with it the same place in the log, where chance breaks a tie.

**Fix.** A line's key has the time at which it was written, and only its date is moved. So it is also folded and deleted when it should be, and a desk that starts takes no future time from it.
A bundle now looks for its earliest reply, which need not be its last.

**Test.** `TestLinesAboutAConversationThatOpenedAheadStayInOrder`, which fails without it. On the real programs the eight lines then came in order.

**Cost.** None. Such a line still shows its conversation's opening as its time, and moves to that day if it loses its time of day.

**Attacked** by reading, and its test fails without it. With right clocks a line's key and date are the same, as in 201882ef.
Any redaction files a line under its date again, even one that only takes out a second conversation. It then stands at the top of the log, as under [785](bug-785-a-sole-authority-that-is-ahead.md).

**Found by** a tester of the fix for 687, on the real programs.
