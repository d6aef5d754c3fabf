# 3018: A rehearsal called a deleted document lost

**Found by** the outside test of the operator's tools. **It showed** so: it exited with 1 if a document was deleted while it read.

**Cause.** The parts were checked against the spool as it was at the start.

**Fix.** If parts are missing it rebuilds again, and names only those still needed. Nothing leaves an archive before the log has its deletion, so twice is enough. A backup likewise takes the spool again.

**Test.** `TestAPartThatIsDeletedWhileItIsVerifiedIsNotLost`, `TestABackupOutlastsADeletion`.

**Cost.** A second rebuilding, only if a part is missing.
