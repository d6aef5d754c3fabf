# 3011: `sweep` emptied another newsroom's bucket

**Found by** the outside test of the operator's tools. **It showed** so: it warned that it went on without that bucket, and then deleted every document there.

**Cause.** Its backup used the working archives, and its deletions all of them.

**Fix.** It removes nothing unless every archive's own mark names this newsroom, and its backup reads the same archives. Every command now goes through `archive.Guard`, by the key's address, and no longer by a file that a restored spool lacks.

**Test.** `TestASweepRemovesNothingUnlessEveryArchiveIsKnownAsTheNewsrooms`, `TestNothingChangesAnArchiveThatIsNotTheNewsrooms`.

**Cost.** A sweep fails while an archive is down, or new and not yet filled.
