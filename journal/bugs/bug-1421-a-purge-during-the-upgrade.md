# 1421: during the upgrade, a purge deleted a team's unread tip

**Found by** the third outside test of the operator's tools.

**How it showed.** `purge --unread` on an upgraded desk, which promises to keep a team's tips, deleted one in a cell that still ran the earlier release.

**Cause.** The calls between cells for a purge and a survey changed their meaning, and kept their names.

**Fix.** They have new versions. A cell that lacks those counts as silent, and the command fails.

**Test.** `TestNoCellIsAskedToPurgeByAnEarlierReleasesRule`.

**Cost.** While cells differ in release, a purge clears only those of its own desk's, and a survey fails.

**The rest.** The command now asks at `/api/purge/2`, which an earlier desk lacks, and says to upgrade that first: `TestAnOperatorAsksNoEarlierDeskToPurge`. [Level 6](../level-six.md) ends the time in which there is such a desk.
