# 322: after a revocation, `init` certified a stolen identity again

**How it showed.** A desk was removed, its disk was stolen, and the keys were revoked. A clean machine was later added under the same name. It was given the old key without a word, and the root certified that.
The manual's commands for a theft also failed for a desk that had left the roster.

**Cause.** `init` knew as former only the machines of its last run, and a key stays in `keys/` when its host leaves.
For the same reason a desk that left in a run with no root was renewed for ever, and through any revocation with `--keep-all`.

**Fix.** Once a root has revoked, `init` and `join` add only a key that they have just made, and say which file to delete. With the root, they take out every identity in `keys/` that no node of the list has.
The manual has the case of a desk that has already left.

**Test.** `TestNoIdentityThatLeftIsCertifiedAfterARevocation` failed without that, in both its cases.

**Cost.** After a revocation, a new desk's key that was made by a run which then failed, as for want of the root, must be deleted too. It cannot be told from an old one.

**Found by** a tester of the operator's tools, on the real programs. The renewal was found by reading.
