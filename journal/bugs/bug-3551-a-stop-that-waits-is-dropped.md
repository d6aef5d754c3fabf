# 3551: a reply to many goes after its editor was told that it would stop

**Found by** the second outside test of the pages. It came with the fix of 3463.

**How it showed.** No desk answers, and an editor stops a reply to many. Her sign-in ends, or the program restarts, before a desk is reached. At her next sign-in the copies went.

**The cause.** `settleStops` (`lanternpost/editor/stop.go`) dropped a stop whose sign-in a desk refused, and kept stops only in memory.

**The fix.** With no desk, a sign-in that counted when last checked stops the sending at once, on the disk. The answer is still a 503, and shows nothing of the report. The reply is not closed, so the inbox shows the next valid sign-in who was missed. No stop waits any more.

**The choice.** A pause that the next valid sign-in could lift needs a new stored field and a new button. Without them, either an ended sign-in can stop a sending, or a stopped reply can go. We chose the side on which nothing is sent, since a copy cannot be called back.

**The cost.** That half of 3463 is given up: while no desk answers, a sign-in of whose end the program has not heard can stop its own editor's sending. It reads nothing. With no desk the report's page still cannot be loaded, so in a browser the button is only on a page that was already open.

**The tests.** `TestAStopWithNoDeskOutlastsItsSignIn`. `TestASignInThatHasEndedReadsNothingWhileNoDeskAnswers` expected the copy to go after such a stop. It now expects none, and that a token which no desk vouched for stops nothing.
