# 3542: a `proceed` that is still running vouches for a cell that has been replaced meanwhile

**Found by** the second outside test of the lease and the cold start.

**How it showed.** A cut-off cell restarts, and `proceed` is run, truthfully. It waits for the authorities. A restore elsewhere succeeds 10 s later, with only `--stale`. The authorities are heard within the command's minute, and the replaced desks serve. They confirmed 121 and 279 replies in two runs.

**The cause.** `Proceed` calls `vouchFor` for a minute, and each call names whatever stretch of hearing is under way. The fix of 3403 only moved the kept word from the node to the command.

**Open. The fix to try.** Vouch only for a stretch that began less than `QuietFor` after the command did. Otherwise fail, and let the command be run again, which needs 3547.

**The test.** `TestARunningProceedVouchesForNoStretchThatBeginsLongAfterIt` is marked.
