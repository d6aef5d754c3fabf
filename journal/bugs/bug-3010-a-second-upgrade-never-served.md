# 3010: After going back, a second upgrade never served

**Found by** the outside test of the operator's tools. **It showed** so: the converted desk exited at each start, and the advised restore took the abandoned upgrade's log with no word.

**Cause.** The first upgrade's log stayed in the archives, and a converted spool lacks its beats. `restore` dropped the salvaged disk in silence.

**Fix.** `wick-convert spool` refuses while an archive has a log of the cell that stands still, and says what to move. A log that grows is that of nodes which went ahead. If an archive is down it says so and goes on, since the original is kept. `restore` refuses to choose between two histories, or for an undated copy under `--stale`. The first upgrade's mirror no longer passes for filled (3013).

**Test.** `TestTheLogOfAnAbandonedUpgradeStopsTheNextAndNoFolderIsMade`, `TestARestoreNeverPassesOverWhatMayBeLater`. The recipe was followed to its end on the real programs.

**Cost.** One listing of each archive, and five seconds if it has a log.
