# 1207: with no history, a source whose team has ended writes to all editors

**Found by** the second outside test of the clients.

**Cause and fix.** The device asked only if more than one team was on offer. It went with [the choice of team](../choice-of-team.md), and cost nothing more.

**Test.** `TestASourceWithNoHistoryIsAskedOnceTheirTeamHasEnded`, which `make known-bugs` runs.
