# 208: a read fails with "a saved chunk is missing"

**How it showed.** With no fault, `Read` failed on a stream whose unread bytes were parked while its source went on writing short lines. The session was loaded again, and its streams were reset.

**Cause.** A flush merges a short last chunk into a new key, and noted that key at once. The session is unlocked during the commit, so a read could ask the store for a key that was not there yet.

**Fix.** A chunk that is being written again is kept in memory, and only whole chunks that are on the disk are parked.

**Test.** `TestParkedBytesCanBeReadWhileTheirChunkIsBeingWrittenAgain`. The first case, 32 streams that waited through a restart of a real node, failed before and passed after.

**Cost.** Under 1 KiB of a stream stays in memory until its commit ends.

**Found by** the outside review of 2100203, where it looked at the protocol and faults.
