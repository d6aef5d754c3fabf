# 3562: going back too far and then less far brought a deleted document back

**Found by** the second outside test of going back.

**How it showed.** A document arrived between two backups and was deleted after the second. After going back to the first and then the second, any editor could download it.

**Cause.** Going back looked only for the log's record of a shredded document, and the first going back had lost that.

**Open.** It is in the known issues.
