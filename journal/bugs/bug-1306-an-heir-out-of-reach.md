# 1306: a link that failed one way, and a restart, kept a node out or stopped the cell

**How it showed.** In the model. So did a death, a broken link and a restart among five nodes.

**Cause.** Besides [1115](bug-1115-a-broken-link-and-a-restart.md): to admit a voter the leader passed the lead on. It might be unable to call its heir, or the heir might reach no majority.

**Fix.** The leader stands again itself. An admission needs a new term, and not a new leader. [cell-waits.md](../cell-waits.md) has the model, and the rules that failed.

**Test.** `TestANodeRestartsWhileALinkFailsOneWay` and `TestALeaderAdmitsANodeInANewTermWithNoHeir`.

**Cost.** None: an admission takes one election, as before.

**Found by** the model of the cell's waits.
