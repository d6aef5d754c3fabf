# 1243: a reply that never arrived turned from *failed* to *saved*

**Found by** the second outside check of the record.

**How it showed.** 15 s after the session's end, for good.

**Cause.** The tomb listed only finished streams, and `Delivery` took any stream that it did not know for saved.

**Fix.** The tomb accounts for [every stream](../what-a-finished-stream-delivered.md), and one that was never opened is not saved either.

**Test.** `TestAReplyThatNeverArrivedStaysFailed`, `TestCutsAreExactWhateverOrderStreamsFinishIn`.

**Cost.** Some 15 bytes in a tomb. One that an earlier release wrote lacks the counts, and answers as before.
