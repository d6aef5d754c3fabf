# 1362: a `PATCH` with `read`, `length` and `spam` marks an unseen tip as read after a restore

**Found by** the test of the mends to editors' acts.

**Cause.** Its second step took the present version, and so the present restore.

**Fix.** A length with a version from before a restore is refused before either step.

**Test.** `TestAVersionFromBeforeARestoreNamesNoEntryFromAfterIt`.

**Cost.** None.
