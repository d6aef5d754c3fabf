# 1301: `seal-stored` and a first backup passed over a stopped cell that the root had retired

**Found by** an outside attack on the fixes for lost copies.

**How it showed.** Both succeeded, and the advice was to destroy the backups that alone had that cell.

**Cause.** They took *retired* for *empty*.

**Fix.** Only a cell that has itself reported that it is empty is left out. Any other fails them until it runs, or the operator takes it off the roster.

**Test.** `TestABackupNeverDestroysTheOnlyCopyOfARetiredCell`, which is now stricter.

**Cost.** A cell that is lost for good must leave the roster before a backup is whole.
