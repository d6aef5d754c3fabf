# Bug 1092: a 101st reader makes a conversation unread again

**Found by** the outside test under stress.

**How it showed.** The first of 101 readers had it unread again.

**The cause.** A head kept 100 readers, and a key list takes 144 editors.

**The fix.** It keeps 432, which leaves room for accounts that have been removed. The layout is the same.

**The test.** `TestAConversationStaysReadHoweverManyReadIt`.

**The cost.** A larger head, where that many have read one conversation. The 433rd reader still displaces one.
