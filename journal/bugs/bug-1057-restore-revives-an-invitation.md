# 1057: a restore revived a removed administrator's invitation

**Found by** the outside test of cells.

**How it showed.** An administrator invited a name after the backup, and was removed. After a restore the link worked.

**Cause.** Only its note ties an invitation to its maker, and the memo took only cancelled notes.

**Fix.** The memo takes every note that has not expired.

**Test.** `TestWhatWasTakenAwayStaysAwayAfterEachKindOfRestore`.

**Cost.** Inviting waits up to five seconds for the archive.
