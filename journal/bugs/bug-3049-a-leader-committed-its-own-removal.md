# 3049: a short cut during `wick cluster remove` stopped the cell for good

**Found by** the outside test of the core.

**How it showed.** A cell of two removed its leader. The link dropped for four seconds, just after the removal had reached the desk that was to stay. That desk never served again.

**Cause.** The leader committed its own removal, and stopped. The other never heard of the commit, so it still needed two votes.

**Fix.** The desk that carries out the order first takes the lead from the desk that goes.

**What is left.** If a fault gives that desk the lead again before the removal is committed, a second cut at the same instant as before still does it.

**Test.** `TestALeaderDoesNotCommitItsOwnRemoval`.

**Cost.** None: the election that followed the removal now comes before it.
