# 1228: a mended bucket never got a voiding's memo again

**Found by** the second outside test of the operator's tools.

**How it showed.** The bucket was emptied and mended from a backup. A later restore opened a void codename.

**Cause.** A memo was written once, and nothing showed that the bucket had been lost.

**Fix.** Mending leaves a gap. A running cell that sees one writes again the memos of its choices and restrictions, and a restore of any earlier backup is in doubt: see [the design](../taken-away.md).

**Test.** `TestAVoidingHoldsAfterARestoreThoughTheArchiveWasOnceMended`.

**Cost.** Each cell lists one name of the archive every five seconds.
