# 128: a page of earlier messages deleted a tip that it had not shown

**How it showed.** An editor was on *Earlier messages* when a tip came. *Delete…* then took the conversation, with that tip unread.

**Cause.** The page keeps its count of what has arrived up to date, whichever stretch it shows.

**Fix.** A page that does not show the end, or cannot show the news, counts only what the editor had read.

**Test.** `TestAPageOfEarlierMessagesDeletesNoTipThatItHasNotShown`.

**Cost.** A conversation with unread news is deleted from its last page, or from the inbox.

**Found by** a tester of the clients, on the real programs.
