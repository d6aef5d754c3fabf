# 3006: On a narrow link the log never caught up after an outage

**Found by** the outside test of limits.

**How it showed.** At 3 Mbit/s, 177 MB were sent, and neither archive had a segment of 20 MB.

**Cause.** Eight parts shared the link, and each had the time that it would need alone. One failure threw all away.

**Fix.** A request is timed by its progress, and a part is tried again by itself. See [the log's lag](../the-logs-lag.md).

**Test.** `TestALargeSegmentCrossesANarrowLinkOnce` and `TestABucketReportsProgressInBothDirections`.

**Cost.** None.
