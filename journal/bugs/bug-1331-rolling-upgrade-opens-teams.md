# 1331: during a rolling upgrade, other teams' tips were open

**Found by** the test of the rule for who may read.

**How it showed.** An editor in no team asked an upgraded desk for team 2's document, and an owner of 34c37f7a gave it.

**Cause.** The fix of 1003 named the closed teams only up to the editor's own last, and closed the rest with a mark. The earlier release closes only what is named.

**Fix.** A request names every team that its node knows of, ended ones too, before the mark.

**Test.** `TestEachKnownTeamIsClosedByItsNumber`.

**Cost.** A number in each request for every team that there has been. A new team starts each program's census again, as in 34c37f7a. A request that a desk of 34c37f7a takes still has 1003.
