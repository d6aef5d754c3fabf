# 1624: a source who began after a doubted restore lost its history

**Found by** the fourth outside test of the operator's tools.

**How it showed.** It began on the restore's own day. After a later restore, which was sound, its codename brought nothing back.

**Cause.** Its time of opening had been blurred to midnight, which is before the doubt.

**Fix.** A conversation that begins on the day of a restore keeps that restore's time in a record.

**Test.** `TestARestoreToAnArchiveThatWasMarkedByHandDoubtsJustWhatItBroughtBack`.

**Cost.** That record shows, for good, that it began later that day.
