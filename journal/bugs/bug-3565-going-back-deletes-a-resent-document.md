# 3565: going back deleted a whole document because its source had sent it again

**Found by** the second outside test of going back.

**How it showed.** A document was half there at Monday's backup and whole at Tuesday's. After going back to Monday the source sent it again, and going back to Tuesday shredded it.

**Cause.** Sending again discards the half. Its record looks like a deletion, which was applied though the log did not follow from the backup.

**Open.** It is in the known issues.
