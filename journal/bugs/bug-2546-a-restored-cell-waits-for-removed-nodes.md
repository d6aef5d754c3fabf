# 2546: a restored cell waited for nodes that had been removed

**Found by** the check, seed 28594, at 50ffff86: `ledger` on five nodes with no archive, shrinking, and old disks.

**How it showed.** The cell shrank to three, was salvaged and restored, and was killed. One member returned with a disk from during the shrinking, and a removed node with its own. The other two returned with whole disks.
Those two waited for the two removed nodes to answer, one of which was down. That went on for two minutes after every node's `peers` was put right, and the run ended there. `status` named `wick cluster proceed`, which was not tried.

**Cause.** We had guessed the earlier disks, and it was a file. A cold start waits for every node in anyone's `peers`, unless its removal is recorded, and a restore forgets the removals.
The removed node that ran still had the other in its `peers`. No operator would put that file right.

**Fix.** If a node is no member, and its disk is from before the restore, the peers which that disk accounts for are not waited for. Any other peer of its still is.

**Test.** Three cases of `TestDecide`. The seed failed again before the fix, and passed after it.
