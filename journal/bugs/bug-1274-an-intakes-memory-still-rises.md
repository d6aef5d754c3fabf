# 1274: an intake node's memory still rises after an hour

**Found by** `long-day` at three tenths, seed 4150, in [the refused work](../refused-work.md).

**How it showed.** Its peak rose by some 25 MiB in each ten minutes after the twentieth. No limit was passed.

**The cause.** Not known. It may be only the spool's growth, which was not sampled.

**Not mended.** Run it for longer, and sample the heap and the spool apart.

**The test.** None.
