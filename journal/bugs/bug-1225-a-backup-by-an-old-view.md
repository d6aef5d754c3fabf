# 1225: a backup by an old view was called whole

**Found by** the second outside test of the operator's tools.

**How it showed.** A desk was cut from the mix network, and a cell was added. Its backup succeeded without that cell, and its `sweep` removed that cell's documents.

**Cause.** The command took the first list of cells that any node gave, of whatever age.

**Fix.** A node answers `wick.confirmed-list/1` only once it has heard most of the authorities after it was asked. A backup and `finish-upgrade` ask every node of every known cell, and fail if none answers so. `seal-stored` asks its own desk. A sweep also refuses if the archive shows a cell that the backup lacks and the root has not retired.

**Test.** `TestABackupByANodeWithAnOldViewLacksNoNewCell`, `TestASweepWaitsForACellThatOnlyTheArchiveKnowsOf`.

**Cost.** Up to 2 s more for each of those commands. While most authorities are down, a backup is saved only as `.incomplete`.

**Options that lost.** "Heard in the last few seconds" misses a cell that is added just after the cut. Having the new cell register in another's spool would keep backups whole through an outage, but needs a new level.

**What is left.** Nodes of the earlier release cannot confirm, so the list of one that reports no trouble with its view is taken. The cut-off desk's own inbox still lacks the new cell, and does not say so.
