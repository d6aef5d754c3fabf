# 3642: while uploads fill a narrow link, the archives' log is often late

**Open. Found by** the script of 3043, once that was mended.

**How it showed.** With three uploads at 3 and 5 Mbit/s, and twelve at 17, `/healthz` failed for a fifth to two fifths of the time: an archive lacked the latest two seconds. Chat went on. In one run a follower's appends stood still for 7 s, and it lost its shards. The lead also moved to a "more central" desk, since a full link looks long.

**Cause.** Uploads are cut only when commits jam. The archives' puts share the link, and fall behind sooner.

**Fix to try.** Let the pool stop growing while the log is late and the archives still answer.

**Test.** `TestUploadsWaitForTheArchivesLog`, which is expected to fail. Only the way to the archive is narrow there.
