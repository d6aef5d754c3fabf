# 945: the manual's way to replace a desk stopped a line that had only one

**How it showed.** With one desk, `wick cluster replace` invited the new one, and then failed with "no node that could do this is serving". The next command took the old desk off the roster, and the new one had no data and no peers.
No source was served, and the invitation stayed.

**Cause.** A removal is carried out by another node, and there was none. The manual went on after the failure.

**Fix.** `replace` refuses a cluster's only node before it changes anything, and says to grow and then shrink. The manual says so too, and runs `install.sh` only if `replace` has succeeded.

**Tests.** `TestReplacingALoneNodeIsRefusedAndChangesNothing` and `TestTheManualInstallsNoDeskWhoseReplacementWasRefused` fail without it.
On the real programs it was refused. The desk was then replaced by growing to three and shrinking, and the new one opened both earlier documents.

**Cost.** None.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** on the real programs. A live desk of three was still replaced. A cluster that had shrunk to one refused, and its status still succeeded. Both tests fail without the fix.
