# 738: a message that was typed again still showed as "Not delivered"

**How it showed.** A conversation was deleted while a message was on its way. The source reconnected, and typed it again. It showed as saved and as not delivered, and every run exited with 1. In a test, a restore did the same.

**Cause.** It was looked for only from the number that it had had, and the newsroom's numbers had gone back.

**Fix.** That number is never above the return's count.

**Test.** `TestAMessageThatIsTypedAgainCountsThoughTheNewsroomHasGoneBack`, which fails without it. The first case now passes on the real programs.

**Cost.** None.

**Attacked** with [690](bug-690-an-old-message-passed-for-an-unsent-one.md). On the real programs, typing it again cleared the mark across those two releases too. Nothing was found.

**Found by** a tester of the source's program, on the real programs.
