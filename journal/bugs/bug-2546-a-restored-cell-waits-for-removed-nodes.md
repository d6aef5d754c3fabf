# 2546: a restored cell waited for nodes that had been removed

**Found by** the check, seed 28594, at 50ffff86: `ledger` on five nodes with no archive, shrinking, and old disks.

**How it showed.** The cell shrank to three, was salvaged and restored, and was killed. One member returned with a disk from during the shrinking, and a removed node with its own. The other two returned with whole disks.
Those two waited for the two removed nodes to answer, one of which was down. That went on for two minutes after every node's `peers` was put right, and the run ended there. `status` named `wick cluster proceed`, which was not tried.

**Cause.** Not proved. We guess that they learn those names from the disks of the earlier cluster, and wait for them as for their own members.

**Fix.** None.

**Test.** None but that run: `go run ./check run 28594`.
