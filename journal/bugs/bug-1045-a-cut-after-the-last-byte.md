# 1045: `wick-connect` exited 0 though a restart had cut its connection

**Found by** the outside test of the clients.

**How it showed.** The server read a reset in place of the upload's end, and `wick-connect` said nothing.

**Cause.** `splice` stopped watching once the client's end was on this side's stream. The cut dropped no bytes, so `End` had none to report.

**Fix.** `splice` waits until the service has acknowledged the end of the stream, and reports a reset that comes first.
The test then still failed once in three under the race detector. By reading, `CutOrphans` spared a stream whose end arrived in the first pass after the restart, though nobody was left to read it. It now spares only one whose end was saved before.

**Test.** `TestAnEndFailsIfARestartCutOnlyTheEndOfAnUpload`, which fails without the fix.

**Cost.** A goroutine for one more round trip. The client's socket closes as soon as before.

**Tried, and left.** By reading, two narrower cases remain: `serve` is killed between saving a stream's end and passing it on, or the client has left while the server's half is still open.

**The first fix brought a bug,** which its tester found. It counted a connection as unanswered until its end was acknowledged, so a whole exchange was called cut if `serve` paused for 14 s.
That wait now follows the count, and the end joins it last. `TestAWholeExchangeIsNotCalledCutWhileTheServiceIsSilent` shows it.
Moving it brought another, which a second reader found: it then waited for streams that `splice` had reset itself. `splice` now says which it has left to finish. `TestAClientThatIdlesAfterItsWholeAnswerIsNotCalledCut` shows that.

**What was left** ended with [four outcomes](../four-outcomes.md).
