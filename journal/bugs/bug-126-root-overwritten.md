# 126: `wick key certify` took the root out of its other copy

**How it showed.** `wick key certify spare.key root.key` succeeded, and left the nodes' keys in `root.key`.

**The cause.** Only the very same file was refused.

**The fix.** No file that holds a root is replaced by the nodes' file, by `certify`, `revoke` or `masthead`.

**The test** is `TestCertifyingDoesNotDestroyTheOtherCopyOfTheRoot`.

**The cost.** A service that began the simple way must name a new file for its nodes.

**Found by** the outside review of 2100203, where it looked at the operator's tools.
