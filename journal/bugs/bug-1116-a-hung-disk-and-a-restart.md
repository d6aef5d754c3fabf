# 1116: a hung disk and a restart stopped the cell

**How it showed.** One desk's disk hung. Over a minute later another was restarted, and waited for the first for ever.

**Cause.** A node with a hung disk still gives signs of life. So it was never absent, and nobody became a witness.

**Fix.** Each node tries its own disk, and its signs say if that is sick. It is then absent. [cell-waits.md](../cell-waits.md) has the model, and the rules that failed.

**Test.** `TestANodeRestartsWhileTheDiskOfAnotherHangs`. On the real programs a message is saved 4 s after the restart.

**Cost.** One small sync a second. After a minute the others shun such a node, as they do one that is cut off. If one of them then dies, the cell waits for it.

**Found by** the outside test of the core.
