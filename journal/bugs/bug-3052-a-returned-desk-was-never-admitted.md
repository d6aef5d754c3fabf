# 3052: a desk that was lost with the archives was never let back in

**Found by** the outside test of a cell's core.

**How it showed.** Both archives failed, and a desk restarted. The leader waited for the desk to answer, and the desk for the leader to admit it.

**Cause.** An admission begins with a commit, and nothing committed without that desk or a note of its absence.

**Fix.** The leader is elected anew while the desk is stopped, and then needs no note: a desk that has stopped vouches for nobody. See [a leader that gives way](../a-leader-that-gives-way.md).

**Test.** `TestANodeThatWasLostWithTheArchivesIsLetBackIn`, `TestTwoOfFiveThatWereLostWithTheArchivesAreLetBackIn` and `TestALeaderExcusesOnlyANodeThatWasStoppedAtItsElection`.
On the real programs a reply was confirmed within a second of the desk's return.

**Cost.** One more election.
