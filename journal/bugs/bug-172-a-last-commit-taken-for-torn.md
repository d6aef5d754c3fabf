# 172: damage to a source's last commit dropped it in silence

**How it showed.** Offline, a source saved a message, and closed. One bit near the end of its log was flipped. The next `Dial` succeeded without the message, and `End` gave nil.

**Cause.** Any bad last frame was taken for a write that was torn. The streams' checksums cannot notice bytes that never left.

**Fix.** After each sync the log's length is written at its front, with a code that vouches for it. A log that ends short of that is damaged.

**Test.** `TestACommitThatReturnedIsNeverTakenForTorn`, which also cuts the file short. `TestDamageIsReported` requires all the data after a bad bit in the mark itself.

**Cost.** A session's folder is version 2; version 1 is still read. A commit is one more write, and its sync one more block.

**Not taken.** An empty frame after the last would have needed no new version. But it would share a sector with what it vouches for.

**What is left.** The mark has no sync of its own, so after a power cut it may be one commit behind, as it is in a browser. Damage to that commit too would still pass for a tear.

**Found by** a tester of the core, on the real programs.

**That is now mended** by a second sync, before the commit returns. `TestACommitThatReturnedIsNotTakenForTornAfterAPowerCut`. Every commit of a source so costs two syncs, in a browser too.
One sync for both would not do: a power cut could keep the mark and tear the frame, and a sound folder would then be called damaged.
