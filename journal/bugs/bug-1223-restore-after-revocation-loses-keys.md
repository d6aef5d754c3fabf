# 1223: a restore after a revocation lost the editors' keys

**Found by** the second outside test of the operator's tools.

**How it showed.** New tips opened for nobody, though the wraps were in the bucket.

**Cause.** The name of the key store's memo changes at each revocation, and only the present one was read.

**Fix.** A restored cell reads the memo under every key that it has had, before it lets editors in. A running cell does not, since a thief has the earlier keys.

**Test.** `TestARestoreAfterARevocationLosesNoKeys`.

**Cost.** A restore takes in what a thief has written there, if he could still reach the bucket.
