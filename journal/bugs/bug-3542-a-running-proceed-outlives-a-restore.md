# 3542: a `proceed` that is still running vouches for a cell that has been replaced meanwhile

**Found by** the second outside test of the lease and the cold start.

**How it showed.** A cut-off cell restarts, and `proceed` is run, truthfully. It waits for the authorities. A restore elsewhere succeeds 10 s later, with only `--stale`. The authorities are heard within the command's minute, and the replaced desks serve. They confirmed 121 and 279 replies in two runs.

**The cause.** `Proceed` calls `vouchFor` for a minute, and each call names whatever stretch of hearing is under way. The fix of 3403 only moved the kept word from the node to the command.

**The fix.** The word is now that no restore has *begun*. It clears only a stretch that began within 30 s of the command, and a restore claims no sooner than 30 s after it begins. Otherwise the command fails, and may be run again. See [Every archive must answer](../every-archive-answers.md).

**The tests.** `TestARunningProceedVouchesForNoStretchThatBeginsLongAfterIt`, `TestARestoreClaimsNothingWhileAnEarlierWordIsGood`, and two plants in `model/witness_test.go`.

**The cost.** A restore with neither `--desks-are-off` nor `--force` takes 30 s longer.
