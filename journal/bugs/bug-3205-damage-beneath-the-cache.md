# 3205: damage on the disk was not found while the kernel had the pages

**Found by** the outside test with real power cuts.

**How it showed.** With a bad bit in every page of a follower's database, all stayed green until a reboot.

**Cause.** The proof reads through the cache, and each pass keeps the pages there.

**Fix.** After each proof a node compares its database, log and sum with a direct reading of the disk. It writes the blocks that differ again from the cache, and logs an error. If the disk does not keep them, it stops. See [the decision](../the-cache-and-the-disk.md).

**Test.** `TestDamageBeneathTheCacheIsMendedAsANodeRuns`. It needs root.

**Cost.** Each proof is followed by one reading of those files from the disk, in order, at up to 100 MiB/s.
