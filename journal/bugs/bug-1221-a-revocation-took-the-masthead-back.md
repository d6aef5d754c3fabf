# 1221: a revocation from spare copies took the masthead back

**Found by** the second outside test of the operator's tools.

**How it showed.** After `revoke` with the spare root and an old copy of the folder, sources sealed to a replaced key, or not at all.

**Cause.** It compared only the count of revocations, and the charter with more of those outranks any other.

**Fix.** The root merges the published charter, which it had signed itself, before it revokes: the later card and delegate, and both lists of cells. Refusing would have held up a revocation.

**Test.** `TestARevocationFromOldCopiesRollsNoCardBack`.

**Cost.** `intake.Order` has a new field.

**What is left.** With no network and `--above`, nothing can be compared, as in [845](bug-845-a-revocation-that-revoked-nothing.md). The command says that it is not confirmed.
