# 690: a message that never arrived vanished, because an old one had its words

**How it showed.** A source reconnected while the archive was down, wrote "yes", and the session ended before that arrived. The next reconnection brought back an old "yes". The new one left the screen, the newsroom never had it, and the exit code was 0.
The same followed a restore that undid the choice of no history.

**Cause.** What never arrived is looked for from the number after the last saved message. With all of those in a gap, that was 0. A withheld history's numbers begin again at 0 too.

**Fix.** It is looked for from the number of the session's first unsaved message. After a withheld history, only what is sent from then on makes up for it.

**Tests.** `TestAMessageInAGapDoesNotPassForOneThatNeverArrived` and `TestAMessageFromBeforeAChoiceDoesNotPassForOneThatNeverArrived`, which fail without it. Both cases now pass on the real programs.

**Cost.** None.

**Attacked** by reading, with gaps, a choice made on another device and restores. On the real programs, an undelivered message stayed so in a folder that went between 201882ef and this release, either way. Nothing was found.

**Found by** a tester of the source's program, on the real programs.
