# 414: a restart never reset a stream that the service had opened

**How it showed.** Behind `Accept`, the source's `Read` on such a stream waited for ever.

**Cause.** `CutOrphans` passed over the streams of its own end.

**Fix.** `OpenStream` marks its stream as a goroutine's, and a restart resets those that are marked and open. Streams that were opened in a `Tx` are meant to last, and do.

**Test.** `TestAStreamThatTheServiceOpenedIsResetByItsRestartToo`.

**Cost.** What the service had written to such a stream, and not closed, is dropped by a restart, as on a stream that it accepted.

**Found by** the outside review of 2100203, where it looked at the protocol.
