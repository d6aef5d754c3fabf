# 3504: the database that a lone desk had moved off a bad sector was not overwritten

**Found by** the outside test of the mends for disks. The fix of 409 caused it.

**How it showed.** The sector took no writes either. 90 s after a deletion, the old file was whole beyond its first MiB, and named the conversation 399 times.

**Cause.** `overwrite` gave up at the first piece that failed, and began at zero next time.

**Fix.** A piece that gives an I/O error is tried again block by block, and the rest of the file follows. If a block still takes no write, the file is removed all the same, an error is logged, and `wick_store_not_overwritten_total` counts it. Any other error leaves the file for the next turn, as before.

**Test.** `TestAnOldFileIsOverwrittenPastASectorThatTakesNoWrites`. It needs root.

**Cost.** 256 syncs for each MiB that has a bad sector. A block that fails twice is not tried again, even if the disk recovers.
