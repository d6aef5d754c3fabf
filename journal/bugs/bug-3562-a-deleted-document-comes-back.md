# 3562: going back too far and then less far brought a deleted document back

**Found by** the second outside test of going back.

**How it showed.** A document arrived between two backups and was deleted after the second. After going back to the first and then the second, any editor could download it.

**Cause.** Going back looked only for the log's record of a shredded document, and the first going back had lost that.

**Fix.** Where the log does not follow from the backup, going back refuses if the log lacks a conversation or a document, names those, and leaves them to `--undo`. `logOnceHad` is gone.

**Test.** `TestGoingBackDoesNotGuessWhetherADocumentWasDeleted`.

**Cost.** As for 3561.
