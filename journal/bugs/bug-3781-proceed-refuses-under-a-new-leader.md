# 3781: `proceed` refuses when a listed desk is lost and a leader is elected afterwards

**Found by** the outside test of the list without notes.

**How it shows.** One desk is cut off, one of the other two dies, and the cut ends 3 s later. The cell waits, as it should. But `status` says that it waits for a majority, and `proceed` says that no node waits for it.

**Cause.** The leader compared its gate's term with etcd's, which is that of the last entry applied. A leader that can commit nothing has applied nothing of its own term.

**Fix.** It compares with raft's term. `proceed` also passes over a desk of an earlier release, which cannot take the word, and need not in order to follow.

**Test.** `TestAnOperatorEndsTheWaitOfALeaderThatWasElectedInIt`.

**Cost.** None.
