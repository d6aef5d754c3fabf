# 3641: a segment that was only queued was sent again, up to 30 times, on the same link

**Found by** counting each socket's bytes, when the script of 3043 still had stalls of 18 s.

**How it showed.** A desk with 5 Mbit/s sent its two peers 18 requests of 1.4 MB within two seconds. The whole spool had 1.5 MB.

**Cause.** A put that had stood still for a second was also made through each other node, in base64, in case the leader alone was cut off. A put in a socket's buffer stands still. And each of two archives had up to five segments on their way, each of which repeated those before it.

**Fix.** A put of over 16 KiB is copied only if a small listing by its way fails, or takes four times as long as by another. It is also copied 5 s before it would be given up. Segments go ahead only while they are under 128 KiB, and not 1 MiB.

**Test.** `TestALargeSegmentIsCopiedOnlyIfItsWayIsCut`.

**Cost.** An overdue put costs one listing by each way, each second. A busy cell whose archive takes over a second for a put has one segment on its way, and not five.
