# 3008: A store that gives 404 for a repeated deletion failed /healthz

**Found by** the outside test of services and inputs.

**How it showed.** It said that the archive "keeps what has been deleted", with nothing left to delete.

**Cause.** A slow pruning was followed by one from an older listing, and the store's NoSuchKey counted as a failure.

**Fix.** NoSuchKey is success. A pruning passes over what the last one deleted, and makes eight requests at once, so that it keeps up with an archive that takes 2 s.

**Test.** `TestPartsAreDeletedSideBySideAndMayBeGoneAlready` and `TestPruningKeepsUpWithASlowArchive`.

**Cost.** None.
