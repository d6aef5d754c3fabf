# 1224: a restore after a revocation undid a removal

**Found by** the second outside test of the operator's tools.

**How it showed.** The next holder of a name read the first one's conversation.

**Cause.** The name of the editors' memo changes at each revocation, and only the present one was read.

**Fix.** A restored desk reads it under every key that it has had, and takes from each only what shuts out.

**Test.** `TestARemovalHoldsAfterARevocationAndARestore`.

**Cost.** A thief's removals hold too, if he could reach the bucket.
