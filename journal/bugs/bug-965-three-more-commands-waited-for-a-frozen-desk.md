# 965: a purge, a survey and a restore waited for ever on a frozen desk

**How it showed.** A desk was paused once a purge had begun, and another once a restore had been sent to it. Both commands were still waiting, in silence, after 130 s. A survey makes the same call as a purge.

**The cause.** As in [960](bug-960-a-backup-waited-for-a-frozen-desk.md). These may rightly say nothing for minutes, so no limit on the call itself would do.

**The fix.** Meanwhile the command asks the desk something small, which earlier programs answer too, and gives up after a minute with no answer. A restore says that it may yet finish.

**The tests** are `TestAnOperatorWaitsForASlowDeskAndNotForAFrozenOne` and `TestARestoreGivesUpOnANodeThatFallsSilent`.

**The cost.** One request every six seconds. A desk that answers while its disk hangs still holds up a restore.

**Attacked.** On the real programs, a purge gave up on a frozen desk after 60 s. A desk with no majority answered `/healthz` in 20 s, and so is not taken for a frozen one. But a purge there waited on: see [921](bug-921-a-purge-waited-for-a-majority-in-silence.md). A restore was only read.

**Found by** the developer who fixed 960, by reading. A tester of that fix showed it on the real programs.

**A disk that hangs.** A restore now gives up when the node has neither taken a byte nor finished for ten times that patience: `TestARestoreGivesUpOnANodeThatAnswersAndGetsNoFurther`. A backup whose own disk hangs still keeps its folder, since it may yet write there.
