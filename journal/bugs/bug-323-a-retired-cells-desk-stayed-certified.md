# 323: the manual kept a stolen desk of a retired cell certified

**How it showed.** A cell left the roster, and one of its disks was stolen. The manual said to run `init --root` and then `revoke --keep-all`. The new certificates included the stolen identity.

**Cause.** `init` takes out only identities whose keys are in its own folder, and a further cell has another.

**Fix.** The manual has the operator remove every certified identity that the roster lacks. That also covers a key whose file was deleted.

**Test.** None in the suite, which runs no row of the manual's tables. The old row and the new were followed with the real programs.

**Cost.** None. Until a revocation, such a desk is still renewed unless it is removed by hand.
That was looked at again, and left. A cell's folder cannot tell a retired cell's identity from one that is about to join, and whoever has such a desk's disk has keys that only a revocation takes away.

**Found by** a tester of the fix for 322, on the real programs.
