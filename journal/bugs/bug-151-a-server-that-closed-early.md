# 151: `wick-connect` exited with 0 though its upload had been ignored

**How it showed.** A server closed its connection in good order, as one that is killed between two reads does. The client then sent 10 bytes, or 100 KiB. The server got none, and `wick-connect` exited with 0.

**Cause.** `serve` ignores up to 1 MiB that is said to a server which has closed, so that the server's answer still arrives. It released those bytes like any others, and so they counted as read.
The first write after such a close even succeeds.

**Fix.** They are still ignored, but the session notes a *cut* in the save that releases them, so `End` fails. The wait for the socket's queue (see [114](bug-114-serve-drops-a-saved-upload.md)) finds out about the first write.

**Test.** `TestAnEndFailsIfTheServerClosedBeforeAnUploadCame`.

**Cost.** Nothing tells a lost order from the last word of TLS that answers a server's close. So that too costs `wick-connect` its exit code of 0. No connection is cut for it.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.

## What was left: `serve` went on acknowledging what it threw away

**Found by** a reading of the fix above.

**How it showed.** `WaitSaved` succeeded for up to 1 MiB that was said to a server which had closed.

**Cause.** Both sides ignored that much, though only a socket must: closing one can drop its answer, and closing a stream cannot.

**Fix.** Once the server's answer is on the stream, `serve` closes that at the first byte which it cannot pass on.

**Test.** `TestWhatIsSaidToAServerThatHasClosedIsRefused`. `TestASideThatStopsListeningIsStillHeard` had required those acknowledgements. It now talks until it is refused, and still wants the whole answer.

**Cost.** What arrives before that close is still acknowledged, as with TCP. `End` fails for it, as before.

## What was left: the first bytes were still acknowledged

**Fix.** Since [K3](bug-K3-a-restart-dropped-acknowledged-bytes.md) only what is read counts as saved. What `serve` ignores no longer counts as read.

**Test.** `TestTheFirstByteForAServerThatHasClosedIsNotCalledSaved`.

**What was left** ended with [four outcomes](../four-outcomes.md).
