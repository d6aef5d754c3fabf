# 3050: a nearly full disk, and then a restart of another desk, stopped the cell

**Found by** the outside test of a cell's core.

**How it showed.** One desk had no room for the spool that it needed. A second restarted, and waited for ever to be admitted.

**Cause.** The full desk answered heartbeats, so the leader kept the lead. It took no entry, so the admission's commit needed the very desk that asked.

**Fix.** A leader that commits nothing for 3 s says so in `status`, and steps down when a stopped voter asks it to. That desk then makes a cold start. See [a leader that gives way](../a-leader-that-gives-way.md).

**Test.** `TestANodeRestartsBesideOneThatAnswersAndTakesNothing`. On the real programs a reply was confirmed 7 s after the restart.

**Cost.** The cold start needs an archive, so the leader stays while none answers.
