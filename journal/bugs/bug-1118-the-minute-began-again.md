# 1118: with one desk long gone, a crash soon after another's restart stopped the cell

**How it showed.** The desk that had crashed waited for the one that was gone.

**Cause.** The desk that had restarted counted its minute anew before it became a witness, though it shunned the absent one already.

**Fix.** It does not wait for a node that it has shunned since its start. [cell-waits.md](../cell-waits.md) has the model, and the rules that failed.

**Test.** `TestTwoNodesRestartInTurnLongAfterTheThirdHasGone`. On the real programs a message is saved 3 s after the crash.

**Cost.** None. A crash in the moment before that gathering has ended is as if both were down at once.

**Found by** the outside test of the core.
