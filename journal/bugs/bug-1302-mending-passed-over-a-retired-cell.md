# 1302: `restore --archive-only` passed over a stopped cell that the root had retired

**Found by** an outside attack on the fixes for lost copies.

**How it showed.** It exited 0, and that cell's document stayed lost.

**Cause.** It asks by a backup, which succeeded without the cell.

**Fix.** That backup now fails, by the fix for [1301](bug-1301-a-retired-cell-was-left-out.md). The mending then goes by the folder's own spool, and fails to say so.

**Test.** `TestABackupNeverDestroysTheOnlyCopyOfARetiredCell`.

**Cost.** None beyond that fix's.
