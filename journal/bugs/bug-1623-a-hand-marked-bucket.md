# 1623: a salvage onto a bucket that was marked by hand took no safe side

**Found by** the fourth outside test of the operator's tools.

**How it showed.** A void codename got its whole history.

**Cause.** Only a cluster that had held the tenancy left a gap in such a bucket, and a restored one has not.

**Fix.** Any cluster that has had an archive leaves it, and does so before it reads the gaps.

**Test.** `TestARestoreToAnArchiveThatWasMarkedByHandDoubtsJustWhatItBroughtBack`.

**The same mistake** was in `take-over`. Run before any desk had seen the mark, it wrote a tenancy, and so nobody left the gap. It now leaves that itself: `TestTakingOverAnArchiveThatWasMarkedByHandLeavesAGap`.

**Cost.** One more look at the mark every 5 s, by the leader.
