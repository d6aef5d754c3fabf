# 773: a page past a conversation's end marked unseen tips as read

**How it showed.** A tab was left where *Later messages* leads. The conversation was deleted, and its source began again. The live page said that the source had not written yet, and marked each new tip as read.

**Cause.** A page counts as read up to where it ends, and an empty one ended where it began.

**Fix.** A page that would be empty shows the last page instead.

**Test.** `TestAPagePastTheEndShowsWhatItMarksAsRead`, which fails without the fix.

**Cost.** None.

**Attacked** by reading, and the first case was run again on the real programs. Nothing came of it.

**Found by** a tester of clients and connectors, on the real programs.
