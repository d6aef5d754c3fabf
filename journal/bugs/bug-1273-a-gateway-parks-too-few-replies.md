# 1273: a restarted gateway parks too few replies

**Found by** arithmetic on `blackout`, in [the refused work](../refused-work.md).

**How it showed.** It was not measured. At full size the 1,024 places would be full within 3 s, and the oldest replies then wait to be sent again.

**The cause.** The limit is below what arrives before the sources' stubs do. See K87.

**Not mended.** The refused work parked 4,096, and found them by their stubs. That was left out, as speed work.

**The test.** None.
