# 705: a cell that was added during an upgrade could not go back

**How it showed.** Every desk ran the new program, the upgrade was not finished, and a cell was added. The status said that every node could still go back.
The earlier program then could not read that cell's conversations from the other cell, and refused to start in it.

**Cause.** A new spool has the newest level, whatever the other cells have. No build had known two levels before the fix for [183](bug-183-a-restored-row-stands-for-another.md).

**Fix.** A new cell already takes no session until it has met every other. It now first asks each for its level (`wick.level/1`), and does not count one that is behind it. Its log says to finish the upgrade.

**Test.** `TestANewCellTakesNoSessionUntilTheOthersHaveFinishedTheirUpgrade`, which fails if the levels are not compared.

**Cost.** One more call for each cell that a new one meets. To add a cell without finishing, make it with the earlier release.

**What was considered.** Starting the cell at the others' level would spare the wait, but it has its spool before it is on the roster, and so before it can ask them.

**Its limits** were that the waiting cell's own spool could not go back, though the status said so, and that a new cell with the number 0 did not wait. See below.

**Found by** a tester of the fix for 183, by reading, and then on the real programs.

**Attacked** on the real programs. The waiting cell took no source, and its desk served the other's conversation. The manual's way back failed as it was written:
with the new cell stopped first, `install.sh` gave up on a cluster that was not whole, and the emptied desk would not start without `founders`. It was given steps that worked, which are no longer needed.

## The cell's own spool

**Fix.** A new cell's spool starts at the oldest level. Once the cell has met every other, and before it takes a session, it rises to the lowest of theirs. So during an upgrade it stays with the rest, and no longer waits for the finish.
A cell that is itself still new answers with the newest level, or two that were started together would keep each other low. One that an earlier build made at the newest level waits as before.
The status no longer offers a way back once any cell's level rules that out.

By reading, that also closes a way round the fix for [615](bug-615-a-version-was-passed-over-during-an-upgrade.md): the waiting cell's desk went by its own level, and so left a version for an owner to check that knew none.

**Tests.** `TestACellThatIsAddedDuringAnUpgradeHasTheLevelOfTheOthers` and `TestStatusOffersAWayBackOnlyIfEveryCellHasOne` fail without the fix.
`TestNewCellsTakeSessionsAtTheNewestLevelIfNoUpgradeIsUnderWay` and `TestANewSpoolRisesPastAMemberThatHasNeverServedButNotPastOneThatIsBehind` hold the rise.
The first fix's test now opens the new spool at the newest level beforehand, and asks what it did.

On the real programs, a cell was added during an upgrade from 28f773c, and took three conversations. Both cells went back with `install.sh`, went on with those, came forward, and finished. A cell of three desks that was added then rose to level 4 (one run).

**Cost.** One more write for each new cell. For a moment the status may show that cell as behind. A new cell that has yet to get a view says nothing of upgrades.
If a node of an earlier build is the one that completes the meeting, the cell stays low until `finish-upgrade` is run, and the status says to.

**Second reading** of that test's new step. It is as strict. The step only gives the new cell the level that it used to have by itself, and no check, wait or limit has changed. Were the step to do nothing, the cell would take the session and the test would fail.
It still fails if the levels are not compared.

**Attacked** on the real programs, with three cells of three desks (one run each). Nothing broke. Two cells were founded before cell 0, with one desk down and others killed during the meeting: all rose to level 4, and took a tip.
A cell that was added during an upgrade from 28f773c took no source while another had no upgraded desk, and then took one at level 3. An early `finish-upgrade` from it was refused. All went back, came forward and finished, with that tip.

## A new cell with the number 0

That one starts at the newest level, and took sessions at once.

**Fix.** Until it is in its own register, a node of cell 0 asks each other cell that works for its era, and then for its level. One that tells the first and not the second runs an earlier release: a node that is only starting tells neither.
If any is behind, and cell 0 has no session, it waits as any new cell does, until the upgrade is finished. The others do not wait for that, since it still answers them. A service's first cell finds nobody, and starts as before.

**Test.** `TestANewCellWithTheNumberZeroTakesNoSessionDuringAnUpgrade`, which was marked. On the real programs, such a cell took no source beside one of 28f773c, nor once that was upgraded, nor after a restart. It took one two seconds after the finish (one run).

**Cost.** Two calls for each other cell, when a new cell 0 starts, and up to 10 s for each that has just died. If one dies between the two calls, cell 0 waits for it. The waiting cell's own spool cannot go back, and must be made again; it has no conversation.

**Attacked** on the real programs, with three cells of one desk (two runs). Cell 0 served within a second when it was restarted alone or with the others paused, and when it was new or restored with the others up.
With the others paused, a new one took 5 s longer, and so did one that was restored from before there were other cells, though it had a conversation and need not have asked. None failed, or was taken for a cell that must wait.

**Second reading** of the rewritten test. It is stricter: the old one only forbade a session at too high a level, and this one forbids any, and then wants the cell to open once the upgrade is finished.
It fails if cell 0 does not ask, and passed three times under the race detector. Unlike the old one, it would refuse a cure that started cell 0 low.

## What is left

If no other cell answers when it starts, it takes sessions at once. `TestANewCellWithTheNumberZeroWaitsForAnUpgradeOfOneThatIsDown` is marked for that. The manual gives new cells the numbers from 1. Two cures were weighed by reading, and not built:

- **Start it low too.** A service's first cell has nobody to ask, so it would have to rise by itself. But its spool is then just like that of an empty cell which the earlier release made, and which must not. To tell them apart takes a new field.
- **Have it wait for cells that are down.** A new service's first cell would then wait for all the others, which it is promised not to.

## Closed

Cell 0 starts low too, the spool records that it is new, and the charter says whether there is anyone to ask: see [listed-cells](../listed-cells.md). `TestANewCellWithTheNumberZeroWaitsForAnUpgradeOfOneThatIsDown` has lost its mark.
