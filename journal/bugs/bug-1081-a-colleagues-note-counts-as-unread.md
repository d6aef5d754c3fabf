# 1081: a colleague's note or reply counts as unread

**Found by** the outside record of clients' requests.

**How it showed.** An editor opened a conversation while a colleague wrote there. It stayed unread, though the source had sent nothing.

**The cause.** A mark as read named a position, and the owner took every later entry for the source's.

**The fix.** The mark names how many of the source's entries were seen, and the owner leaves just the rest unread. See [the design](../acts-name-what-was-seen.md).

**The test.** `TestReadingLeavesUnreadJustWhatTheSourceHasSentSince`.

**The cost.** None. A page of earlier messages still goes by its last position, so later notes keep the conversation unread until its end is shown.
