# 3551: a reply to many goes after its editor was told that it would stop

**Found by** the second outside test of the pages. It came with the fix of 3463, and is open.

**How it shows.** No desk answers, and an editor stops a reply to many. Her sign-in ends, or the program restarts, before a desk is reached. At her next sign-in the copies go. With no desk the report's page also has no button to stop.

**The cause.** `settleStops` (`lanternpost/editor/stop.go`) drops a stop whose sign-in a desk refuses, and keeps stops only in memory.

**Why it is not undone.** 3463 let a removed editor read and act. Making every such stop at once would let her act again.

**The fix to try.** Save that the sending is paused, which needs no token. Have the report ask the next valid sign-in to stop it or go on. The second half of `TestASignInThatHasEndedReadsAndStopsNothingWhileNoDeskAnswers` must then give that answer.

**The test.** `TestAStopThatWaitsOutlastsItsSignIn`, which is expected to fail.
