# 192: a restored desk passed for the one that had had its folder

**How it showed.** Only `member` was taken out of a spool's folder before a restore. Until that desk had served, `move` closed the live bucket, and told the operator to empty it.

**The cause.** `archive-is-marked` still named the earlier cluster, so [195's fix](bug-195-a-rehearsal-that-moves-before-it-starts.md) did not apply.

**The fix.** A restore removes that file from a folder that has no cluster's data.

**The test** is `TestARestoredDeskDoesNotPassForTheOneThatHadItsFolder`, which fails without it.

**The cell's other desks,** whose folders the restore cannot reach, were mended later. The commands take that file to name no cluster while the folder has no data, and a desk that starts with none removes it. The test is `TestADeskWhoseDataHasGoneDoesNotSpeakForItsEarlierCluster`.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
