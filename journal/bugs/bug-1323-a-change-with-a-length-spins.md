# 1323: a change with a length spins

**Found by** the test of the fixes to editors' acts.

**How it showed.** `{spam, read, length}` with no version took 20 s and got a 503, if an entry had come since.

**The cause.** `Desk.file` put the counts at that length in place of what the guard compares, and `AsItStands` repeated the refusal.

**The fix.** A change of `spam` or `editors` is held to the version alone, and the mark as read follows it as a second step. A field for the length in the change worked too, but the spool's level 5 fixes that call's format.

**The test.** `TestALengthLimitsOnlyTheMarkAsRead`.

**The cost.** A fault between the two steps gives an error, and leaves the conversation filed but unread.
