# 1325: an earlier page deletes an unseen note

**Found by** the test of the fixes to editors' acts.

**How it showed.** *Delete* on a page of earlier messages destroyed a colleague's new note and reply.

**The cause.** `pickFor` lowered only the count of the source's entries.

**The fix.** In a conversation with any note or reply, a page counts no entry beyond its own end.

**The test.** `TestAnEarlierPageDeletesNoLaterNote`.

**The cost.** There, deleting, spam and widening are refused on a page of earlier messages. The latest page and the row serve.
