# 962: a cell that was added with the spare root could not be renewed

**How it showed.** After renewals with the first root, a cell was added with the spare. At the next renewal the root no longer certified that cell's desks.

**The cause.** A root catches up from the folder's `service.key`, and the manual gave the new cell's folder none. So its desks went into a stale list, which the next `init` replaced. A spare that had missed a revocation would have missed that too.

**The fix.** The manual copies `service.key` with the rest.

**The test** is `TestACellThatWasAddedWithTheSpareRootCanBeRenewed`, which takes its commands from the manual. There is no cost.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** by reading only. Nothing came of it.
