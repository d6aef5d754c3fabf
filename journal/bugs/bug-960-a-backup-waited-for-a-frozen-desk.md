# 960: a backup waited for ever on a frozen desk

**How it showed.** The desk that gave a backup was paused half way. The command said nothing, and never ended. Nor did `survey`.

**The cause.** Neither had a limit, and the kernel of a frozen process keeps its connections alive.

**The fix.** A node has three minutes to begin a backup, after which the next is asked, and may then be silent for one, after which the command fails. `survey` and `purge` give the handshake 20 s.
For the rest of those, and for a restore that is sent to another cell, see [965](bug-965-three-more-commands-waited-for-a-frozen-desk.md).

**The tests** are `TestABackupGivesUpOnANodeThatFallsSilent` and `TestASurveyGivesUpOnAFrozenDesk`. There is no cost.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** by reading, and on the real programs for what it had left, which became 965. A backup of a spool of gigabytes was not tried against the limits.
