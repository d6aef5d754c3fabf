# 705: a cell that was added during an upgrade could not go back

**How it showed.** Every desk ran the new program, the upgrade was not finished, and a cell was added. The status said that every node could still go back.
The earlier program then could not read that cell's conversations from the other cell, and refused to start in it.

**Cause.** A new spool has the newest level, whatever the other cells have. No build had known two levels before the fix for [183](bug-183-a-restored-row-stands-for-another.md).

**Fix.** A new cell already takes no session until it has met every other. It now first asks each for its level (`wick.level/1`), and does not count one that is behind it. Its log says to finish the upgrade.

**Test.** `TestANewCellTakesNoSessionUntilTheOthersHaveFinishedTheirUpgrade`, which fails if the levels are not compared.

**Cost.** One more call for each cell that a new one meets. To add a cell without finishing, make it with the earlier release.

**What was considered.** Starting the cell at the others' level would spare the wait, but it has its spool before it is on the roster, and so before it can ask them.

**Its limits.** The waiting cell's own spool, which has no conversation, still cannot go back, and an earlier release cannot restore that cell from a backup. A new cell with the number 0 meets nobody first, and is as before.
Both are open. `TestACellThatIsAddedDuringAnUpgradeHasTheLevelOfTheOthers` and `TestANewCellWithTheNumberZeroTakesNoSessionDuringAnUpgrade` show them, and are expected to fail.
A cure would start every new spool at the oldest level, and have it raise itself once it has met the others. That changes how every cluster is founded, and was not tried.

**Found by** a tester of the fix for 183, by reading, and then on the real programs.

**Attacked** on the real programs. The waiting cell took no source, and its desk served the other's conversation. The manual's way back failed as it was written:
with the new cell stopped first, `install.sh` gave up on a cluster that was not whole, and the emptied desk would not start without `founders`. It now gives steps that were run, and worked.
