# 960: a backup waited for ever on a frozen desk

**How it showed.** The desk that gave a backup was paused half way. The command said nothing, and never ended. Nor did `survey`.

**The cause.** Neither had a limit, and the kernel of a frozen process keeps its connections alive.

**The fix.** A node has three minutes to begin a backup, after which the next is asked, and may then be silent for one, after which the command fails. `survey` and `purge` give the handshake 20 s.
Once they have begun they still have no limit, since they may take minutes; nor has a restore that is sent to another cell. An operator watches all three.

**The tests** are `TestABackupGivesUpOnANodeThatFallsSilent` and `TestASurveyGivesUpOnAFrozenDesk`. There is no cost.

**Found by** a tester of the operator's tools, on the real programs.
