# 114: `wick serve` dropped a saved upload once the session had ended

**How it showed.** `wick-connect` exited with 0 while the server was still reading. The server wrote a byte of progress, and `serve` reset it with the rest of the upload.

**Cause.** A write to a session that had ended counted as a fault. There were four more ways to the same loss. After 1 MiB of ignored answer the connection was reset, with the upload still on its way.
`Read` released bytes before the socket had them. And the socket was set to drop its queue if `serve` died, even after the stream's end.
Last, `wick-connect` reset its stream once the session had closed, and that could arrive along with the close.

**Fix.** A session that is over is deaf. The limit on what is ignored applies only once the other direction has been delivered; on Linux that includes the socket's queue.
`Stream.WriteTo` releases bytes once they are written. After a stream's end the socket lingers as usual. A reset that comes with a close is ignored.

**Tests.** `TestWhatIsSavedIsDeliveredAfterTheSessionHasEnded`, `TestBytesAreNotReleasedUntilTheSocketHasThem`, `TestAResetAfterTheCloseTakesNothingBack`.

**Cost.** One more exported method. A server that writes for ever and never reads keeps its connection.

**Attacked.** Bytes still counted as read once the kernel of `serve` had them. With a server that was slow to read, `wick-connect` exited with 0 while the end of a 224 KiB upload was in that queue, which a kill would drop.
Now the last bytes that a stream holds are released only when the queue is empty: `TestAnUploadIsNotReadWhileItIsInTheQueueOfASocket`, `TestAResetEndsTheWaitForAServerThatDoesNotRead`.
While more wait behind them nothing is held up. Otherwise the next bytes can wait for one delayed acknowledgement of TCP. Only Linux shows the queue.
Plain HTTP ends with 0, before and after: `TestAnEndAfterOrdinaryRequestsSucceeds`. A server that closes early was [151](bug-151-a-server-that-closed-early.md).

**Found by** the outside review of 2100203, where it looked at the protocol.

## What was left: a server that never reads kept its connection

**Fix.** Once the session is over, `serve` resets a connection whose server has taken nothing for ten times `--patience`.

**Test.** `TestAConnectionThatIsNeverReadIsResetOnceItsSessionIsOver`.

**Cost.** A server that would have read on after ten minutes loses the rest. Its source's `End` had failed for those bytes.

**Not mended.** A program of one's own that neither reads nor closes a reset stream still keeps its session. Those bytes may have been acknowledged, so a deadline would bring [620](bug-620-an-ended-session-dropped-given-up-streams.md) back.
