# 1308: `seal-stored` and `move` succeeded with work undone

**Found by** a reading of the code.

**How it showed.** `seal-stored` exited 0, and said to destroy earlier backups, while plain text waited. `move` said to empty the old archive though it had not read the spool.

**Cause.** Each only printed a line.

**Fix.** Both fail, and say to keep the earlier copy. `move` still moves.

**Test.** `TestSealingFailsWhileAnythingWaitsInTheClear`, `TestAMoveThatCannotReadTheSpoolSaysToKeepTheOldArchive`.

**Cost.** A script must allow for that exit code. The record's driver now takes that one failure as it took the printed line, and so do the ported copies of three outside scripts, for 1061, 1303 and replies that were seen.
