# 3462: *All that match* swallowed a later note, and replied in spite of it

**Found by** the outside test of the editors' acts: a colleague's note on a ticked row was marked as read unseen.

**Cause.** Each pick was made from the list as it was at the press, and held only to the page's date. A note moves no date.

**Fix.** A row that was on the page is held to the pick that the page had.

**Still open** for rows beyond the page. That needs the time of the last note in the head, which is a new stored field.

**Test.** `TestAllThatMatchLeavesALaterNoteUnread`, and `TestAllThatMatchLeavesALaterNoteUnreadBeyondItsPage`, which is marked.
