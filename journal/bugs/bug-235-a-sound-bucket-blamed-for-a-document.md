# 235: a sound bucket was blamed for a document that two desks had put

**How it showed.** On the real programs, a desk was paused between putting a document's part and reading it back, and the shard's new owner put that part too.
The first desk's `/healthz` then said for some 50 s that the archive fails, in three rounds of three. Once a pause of 0.3 s was enough, just after the desks had started. Nothing was lost.

**Cause.** That of [230](bug-230-a-sound-bucket-blamed.md), whose fix was only for segments. Each node seals a document's part with its own nonce too.

**Fix.** Any part that is read back counts if it opens to the same content.

**Test.** `TestTwoNodesThatMoveADocumentAtOnceDoNotBlameTheArchive` failed without that. In three more real rounds the desk stayed well.

**Cost.** None. A part is opened only if its bytes differ, which also takes away the cost of 230.

**Found by** a tester of the fix for 230, by reading, and then on the real programs.
