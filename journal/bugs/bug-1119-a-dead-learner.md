# 1119: after a desk had died while it rejoined, no other could be restarted

**How it showed.** The restarted desk waited for the dead one, which had no vote.

**Cause.** Pledges were gathered only while a voter was absent, and here both voters were present.

**Fix.** Two voters are a bare majority, so each is a witness. Simply not to wait for learners would lose writes. [cell-waits.md](../cell-waits.md) has the model, and the rules that failed.

**Test.** `TestANodeRestartsAfterAnotherHasDiedWhileRejoining`. On the real programs a message is saved 4 s after the restart.

**Cost.** Two writes, whenever a cell comes to have two voters.

**Found by** the outside test of the core.
