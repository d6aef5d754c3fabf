# 1261: a history that was withheld before the upgrade leaves no decision

**Found by** reading, beside K66, in [the refused work](../refused-work.md).

**How it showed.** A backup from before a deletion would give back the history of a codename that had since begun again, and withheld that under the earlier release.

**The cause.** Only level 5 writes decisions, and the conversion wrote none for choices that it found.

**The fix.** The conversion owes a decision for each withheld history.

**The test.** `TestAWithheldHistoryLeavesADecision`.

**The cost.** One small object for each.

**What is left.** A spool that 34c37f7a converted gets none. That is part of [K66](bug-K66-an-earlier-backup-undoes-a-choice.md).
