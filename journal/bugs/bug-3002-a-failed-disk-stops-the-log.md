# 3002: One desk with a failed disk stopped the log, under a green /healthz

**Found by** the outside test of a cell's core.

**How it showed.** The desk restarted each second. A restore lost 53 replies of 53.

**Cause.** Each admission began a new term, each term a new writer, and each writer forgot the lag and had first to list the whole log.

**Fix.** The writer outlasts a change of term. Health needs evidence that runs out. A desk tries its disk before it asks for admission, and one that keeps failing is admitted ever less often. See [the log's lag](../the-logs-lag.md).

**Test.** `TestWithNoTroubleARestoreLosesAtMostTwoSeconds`, `TestAFollowerThatKeepsRestartingStopsNeitherTheLogNorABarrier`, `TestADiskThatTakesNoWriteAsksForNoAdmission` and `TestANodeThatKeepsFailingBeginsFewTerms`.

**Cost.** Health fails during a slow election. A desk that has stopped four times, each within ten seconds, waits for up to 30 s.
