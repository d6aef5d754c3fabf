# 3565: going back deleted a whole document because its source had sent it again

**Found by** the second outside test of going back.

**How it showed.** A document was half there at Monday's backup and whole at Tuesday's. After going back to Monday the source sent it again, and going back to Tuesday shredded it.

**Cause.** Sending again discards the half. Its record looks like a deletion, which was applied though the log did not follow from the backup.

**Fix.** Where the log does not follow from the backup, going back refuses if the log lacks a conversation or a document, names those, and leaves them to `--undo`. `logOnceHad` is gone. A document counts only if the log has it as whole as the backup does.

**Test.** That of 3562 has the refusal for a document. None sends one again.

**Cost.** As for 3561.
