# 3913: on narrow links with slow disks, uploads hold chat up twice as long as they need

**Open. Found by** the second outside test of the cell at its limits.

**How it showed.** Three desks had links of 3 Mbit/s, syncs of 0.15 s and six uploads, on a busy machine. The p90 of messages was 10 to 21 s, against 6 to 9 s before 2fa6d0ce, and 3.7 s with no uploads. Up to five editors' requests in a run timed out. Nothing was lost.

**Cause.** For a lone desk's sake, the fix of [3802](bug-3802-uploads-crawled-after-a-stall.md) allows a commit 16 syncs. Three desks' commits take about three. So a narrow pool grows until commits take 2.6 s, not 0.8, and a jam begins at 3.4 s, not 1.6.

**Fix to try.** Allow 16 syncs only on a lone desk, and four otherwise.

**Test.** `TestSlowDisksLetUploadsQueueNoLongerOnANarrowLink`, which is expected to fail.
