# 1304: after `seal-stored`, a backup had the plain text of an ended session

**Found by** the outside test of 1061's fix.

**How it showed.** A reply or a history waited for one device, and the source returned on another. For a few minutes, backups had that text.

**Cause.** As in [1062](bug-1062-backup-has-deleted-replies.md).

**Fix.** A session that yields to a return empties its chat too.

**Test.** Those of 1062 cover the emptying and the backup. The return was checked only on the real programs.

**Cost.** None.
