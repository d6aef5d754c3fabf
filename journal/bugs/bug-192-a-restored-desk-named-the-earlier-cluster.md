# 192: a restored desk passed for the one that had had its folder

**How it showed.** Only `member` was taken out of a spool's folder before a restore. Until that desk had served, `move` closed the live bucket, and told the operator to empty it.

**The cause.** `archive-is-marked` still named the earlier cluster, so [195's fix](bug-195-a-rehearsal-that-moves-before-it-starts.md) did not apply.

**The fix.** A restore removes that file from a folder that has no cluster's data.

**The test** is `TestARestoredDeskDoesNotPassForTheOneThatHadItsFolder`, which fails without it.

**What is left**, read and not run. The restore cannot reach the folders of the cell's other desks. One of those that keeps its file speaks for the earlier cluster until it has served. The manual says to move each whole folder away.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
