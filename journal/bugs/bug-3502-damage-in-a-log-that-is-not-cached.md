# 3502: damage in the log's files is not found while the kernel does not cache that block

**Found by** the outside test of the mends for disks. It is the rest of 3205, and is open.

**How it showed.** With one bad bit in a `.wal` file, `/healthz` and `status` passed for 140 s. After a clean reboot the lone desk did not start.

**Cause.** `mendDisk` only compares the cache with the disk. A block that is not cached is read from the disk both times, and agrees. A proof examines only the database.

**Fix to try.** Check the log's CRCs after the comparison. If they fail, the running node still has everything, so it can end the file, save a snapshot and drop the file. That was not tried.

**Test.** `TestDamageInALogThatIsNotCachedIsFound`, which is expected to fail. It needs root.
