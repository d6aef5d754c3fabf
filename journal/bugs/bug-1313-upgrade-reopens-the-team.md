# Bug 1313: the upgrade reopened a settled team

**Found by** the test of the source's fixes.

**How it showed.** An upgraded second device, in a conversation of all the editors, asked for the team and took any answer. The other editors could read nothing after that.

**Cause.** To repair folders that 1002 had left writing to all, the migration unsettled every folder that might be one. It had nothing to check the answer by.

**Fix.** The migration unsettles nothing. A device that writes to all the editors asks when a return says that the conversation is a team's, and takes only that team.

**Test.** `TestAnUpgradeLeavesASettledTeamAlone`. `TestAFolderThatOverrodeTheHistoryAsksOnce` now has a return before the question, and also requires that a wrong answer is refused.

**Cost.** A folder that 1002 had already left writing to all goes on doing so until its next return, as its screen says.
