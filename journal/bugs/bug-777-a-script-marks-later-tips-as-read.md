# 777: a script marked as read the tips that came after it had looked

**How it showed.** A script read a conversation, a tip came, and its `PATCH` with `read` and the version left nothing unread.

**Cause.** Messages do not change a version, so nothing in the request said how much had been seen.

**Fix.** The request may give the `length` that the script was given. What the source has sent since stays unread, and replies and notes in between do not count.

**Test.** `TestAScriptMarksAsReadOnlyWhatItWasGiven`, which fails without the fix.

**Cost.** Such a request reads a page, which is audited. Past 100 later entries, it may leave too much unread. A script that gives no length still marks all, since nothing says what it saw. An earlier desk refuses the field with a 400.

**Found by** a tester of clients and connectors, by reading, and shown on the real programs by a tester of the fix for 770.

**Attacked** on the real programs, with lengths from -1 to 2^63-1, with none, with a label, and at an owner of the earlier release. It held.

**Mended further.** The outside record of clients' requests showed that a version with no `length` marked later tips, and that over 100 later replies stayed unread. A version now counts the source's entries, and the owner marks just those. A `length` is turned into such a count by reading all the later entries, which is its cost. With neither, a script still marks all that is there. The test is `TestReadingLeavesUnreadJustWhatTheSourceHasSentSince`. See [the design](../acts-name-what-was-seen.md).
