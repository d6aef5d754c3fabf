# 3007: A restore could not finish over 4 Mbit/s

**Found by** the outside test of services and inputs.

**How it showed.** It failed after 129 s, with sound archives.

**Cause.** Sixteen parts shared the link, and each had the time that it would need alone.

**Fix.** A request is timed by its progress, as are those for documents and backups.

**Test.** `TestABucketReportsProgressInBothDirections` and `TestWorkEndsOnlyOnceItHasStalled`.

**Cost.** None.
