# 1059: a restore trusted a bucket that a move had begun to fill

**Found by** the outside test of the operator's tools.

**How it showed.** The first bucket was lost during a move. A restore to the second undid a sign-out.

**Cause.** Any copy of the memo passed for the whole.

**Fix.** A restore leaves a gap in an archive that has no mark: see [the design](../taken-away.md).

**Test.** `TestACopyLeavesAGapJustIfTheArchiveMayHaveLostMemos`.

**Cost.** None beyond the design's.
