# 3547: once a desk has started, `proceed` cannot clear its lease

**Found by** the second outside test of the lease and the cold start.

**How it showed.** Both archives are down, and a lone desk is started by `proceed`. Its clock is stepped 10 s ahead, or the authorities return only after the command has failed. It confirms nothing until an archive returns, in two runs of each. `proceed` says that no node waits, and `/readyz` passes. The way out is to restart the desk, and run `proceed` again. At 84cdfc99 chat goes on after the step.

**The cause.** `Proceed` returns `ErrNoneWaits` unless a node waits to *start*. Since 3402 and 3403 a node that has started can need the word too.

**The fix.** The leader names the wait among the log's troubles, so `status` and `/healthz` have it on every desk, with the command. `Proceed` says that no node waits only if the leader confirms.

**The tests.** `TestProceedClearsTheLeaseOfANodeThatHasStarted`, and the plant "an operator's word is taken only at a start" in `model/witness_test.go`.

**The cost.** None.
