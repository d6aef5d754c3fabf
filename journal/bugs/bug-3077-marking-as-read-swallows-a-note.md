# 3077: Marking as read swallowed a later note or assignment

**Found by** the outside test of the newsroom's logic, and two other outside tests.

**Cause.** A mark left unread only what the source had added since its version. A reply to many dropped its rows' versions altogether.

**Fix.** A colleague's note after the version leaves one unread, and so do entries that are folded and may be notes. An assignment counts as the assignee's own *Mark unread*, which refuses an older mark. Neither needs a new stored field. A reply to many leaves out, and names, a conversation that has changed between its row and *Send*. A copy that then waits for a cell is not checked again.

**Test.** `TestNothingIsMarkedAsReadBeforeItWasShown`, `TestAReplyToManyNamesWhoHasVoidedOrWrittenSinceItsPage`.

**Cost.** *Send* of a reply to many asks a desk for changes first.
