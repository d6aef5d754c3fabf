# 1423: a codename cannot return to a cell that the root has retired and that still runs

**Found by** the third outside test of the operator's tools.

**Cause.** A move dropped any route to a cell on the root's list, even one that another cell had just named.

**Fix.** It goes by the view, as [1088](bug-1088-a-retired-cell-is-called-full.md) does, and leaves such a cell only if it does not work.

**Test.** `TestASourceReturnsToACellThatTheRootHasRetiredWhileItRuns`.

**Cost.** None.
