# 1326: a second restore repeats a version

**Found by** the test of the fixes to editors' acts.

**How it showed.** A backup was restored twice in a day. A deletion with a version from between the two took a later tip.

**The cause.** `Seen.Restore` was the day plus a position.

**The fix.** Open. It should be the era that the restore began. A field for that in `Summary` passed the reproduction, and was taken back: the head and the listing are formats of the spool's level 5, and may gain no field.

**The test.** The marked `TestASecondRestoreGivesAnotherVersion`.

## Mended

**Cause.** The head kept only the day of a restore.

**Fix.** It keeps the time, in the same field. That is an operator's act, and tells nothing of a source. Sources and the API are still given the day.

**Test.** `TestASecondRestoreGivesAnotherVersion`.

**Cost.** None.
