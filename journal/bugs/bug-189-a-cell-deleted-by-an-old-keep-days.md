# 189: a further cell went on deleting by the old `keep_days`

**Found by** a tester of the operator's tools, by reading. A tester of later fixes to those saw the cells differ on the real programs, and the deletion in the test below.

**How it showed.** The operator raised `keep_days` as the manual says to change a setting. Every check passed, and editors were shown the new day of expiry for all conversations.
Those of a further cell were still deleted on the old one.

**The cause.** Each cell has its own folder of settings, and nothing compared them.

**The fix.** Each node asks the other cells for theirs, by the new call `desk.keep/1`. It deletes by the longest, and shows editors that. `/healthz` fails while they differ.

**The test** is `TestNoCellDeletesWhatAnotherWouldKeep`.

**The cost.** One small call to each other cell every five seconds. A lower `keep_days` takes effect only once every cell has it.

**What was left.** A node that had not heard from a cell since it started went by the rest: see [193](bug-193-a-restarted-desk-forgot-the-longer-keep-days.md).
