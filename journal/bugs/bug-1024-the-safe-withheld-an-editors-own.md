# 1024: the safe withheld an editor's own conversation as sealed to others

**Found by** the outside test of sealed newsrooms.

**How it showed.** The editor had restricted it and answered. The source first wrote after the laptop was replaced, and so to the safe alone.

**Cause.** The safe believed that an editor was in an audience only if the source had sealed to them under it. Otherwise it gave nothing, not even their own reply.

**Fix.** A source also vouches for an audience by naming as a parent a reply that was sealed to that editor under it. What was sealed to the editor's account is given in any case. See [one rule for who may read](../who-may-read.md).

**Test.** `TestTheSafeGivesWhatASourceWroteAfterALaptopWasLost`.

**Cost.** If nobody had written under the restriction, what came later still takes `--hand-over`.

**What lost.** Believing the audience entry itself: an editor who is shut out can sign a rival with the same serial.

**Ended** by [one signed record](../one-signed-record.md), but for [entries from before it](bug-2031-what-an-upgrade-left-to-editors.md).
