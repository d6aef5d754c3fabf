# 3201: after a failed sync a desk served on a log with a hole, and the next reboot found it damaged

**Found by** the outside test with real power cuts.

**How it showed.** Thin storage ran out for 15 s. The desk exited, started again, and was green. After a clean reboot its log was "malformed".

**Cause.** After a failed sync Linux keeps the pages in its cache, marked clean. The start read them there, and etcd appended after them.

**Fix.** A start compares the last file of the log, the database's two heads and the sum with a direct reading of the disk. If the cached copy is sound, it writes the blocks that differ again, and reads the disk once more. It then syncs those files and their folders. See [the decision](../the-cache-and-the-disk.md).

**Test.** `TestANodeDoesNotBuildOnWritesThatOnlyTheCacheHas`. It needs root.

**Cost.** A start reads 16 MiB twice more, and makes five more syncs: about 15 ms on a small spool.
