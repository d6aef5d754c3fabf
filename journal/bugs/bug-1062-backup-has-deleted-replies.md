# 1062: a backup made after a deletion had the waiting replies

**Found by** the outside test of the operator's tools.

**How it showed.** For two minutes, a backup had a deleted conversation's unsent replies in the clear.

**Cause.** A failed session keeps its unsent bytes until it retires, and a backup copied the daybook's outdated notes too.

**Fix.** The step that deletes also empties the chat. A backup takes only those notes of the daybook that still count.

**Test.** `TestABackupAfterADeletionHasNoReplyThatWasWaiting` and `TestABackupHasEveryNoteThatCountsAndNoOther`.

**Cost.** A backup walks the database twice. A salvage still takes every note.
