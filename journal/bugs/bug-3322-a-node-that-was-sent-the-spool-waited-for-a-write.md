# 3322: a node that had been sent the spool waited for another's write

**Found by** `TestAConvertedDiskThatJustMissedTheFirstElectionCatchesUp`, in 2 runs of 12.

**How it showed.** The node had the whole spool at once, and served 13 s later, when the leader next wrote.

**Cause.** etcd does not count a snapshot as applied. If no entry follows one, it takes itself to be the whole log behind, and refuses the write with which a node ends its start. A cell that serves writes several times a second, so only an idle one shows it.

**Fix.** The leader writes once after it has sent the spool.

**Test.** The same.

**Cost.** One write for each spool that is sent.
