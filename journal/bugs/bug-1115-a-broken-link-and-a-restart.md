# 1115: one broken link and a restart stopped the cell

**How it showed.** Two desks were parted, and the third was restarted. It waited for ever for them to elect a leader.

**Cause.** The guard took a majority that runs for one that can elect.

**Fix.** That wait is gone. A node that has seen every log starts, and votes only for one as advanced as the best. [cell-waits.md](../cell-waits.md) has the model, and the rules that failed.

**Test.** `TestANodeRestartsWhileTheLinkBetweenTheOthersIsBroken` and `TestALeaderRestartsWhileAnotherNodeCanCallNobody`. On the real programs a message is saved 3 s after the restart.

**Cost.** A start during an election may now be a cold one.

**Found by** the outside test of the core.
