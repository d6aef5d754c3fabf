# 761: with one cell, a restore did not leave a serving cell alone

**How it showed.** One desk of three lost its disk, and was restored while the others served. That succeeded, put deleted parts back in the bucket, and told the operator to move the others' folders away.

**The cause.** Only the restore of several cells asked the nodes.

**The fix.** Both commands first ask the peers, and refuse if one answers with data. The desk's does so before it copies a part.

**The tests** are `TestARestoreLeavesALoneCellThatServesAlone` and `TestARestoreBesideAPeerWithDataIsRefusedAtOnce`.

**The cost.** Up to four seconds for each of the two, if a peer is silent. A peer that is stopped cannot be asked; the guard still keeps its disk safe.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** on the real programs: the first case again, a restore under three desks that run with empty disks, and two cells under new names. None was wrongly refused. The last showed [767](bug-767-a-restore-of-one-cell-of-two-left-out-take-over.md).
