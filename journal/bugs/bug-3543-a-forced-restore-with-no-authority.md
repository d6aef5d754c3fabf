# 3543: a forced restore that could not reach the authorities waited only 4.5 s

**Found by** the second outside test of the lease and the cold start.

**How it showed.** The restoring machine was refused a way to the authorities, and the cell heard them. Three desks stood still for 5.4 s from the claim. After the restore had ended they confirmed 2 and 1 replies, in two runs.

**The cause.** The fix of 3372 left out its wait if the authorities gave no answer. But that the restore has none does not show that the cell has none.

**The fix.** Every forced restore reads the log last 10 s after its claim, whatever the authorities or the operator say. `model/stalls_test.go` searches that wait.

**The test.** `TestAForcedRestoreThatReachesNoAuthorityOutwaitsAStall`.

**The cost.** Up to 5.5 s more for a forced restore, and up to 10 s from a backup.
