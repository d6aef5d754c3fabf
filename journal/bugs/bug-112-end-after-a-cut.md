# 112: `End` gave nil after a restart had dropped most of a stream

**How it showed.** A source wrote 4 MiB, closed its stream and called `End`. The service restarted, and reset the stream. `End` gave nil, and `wick-connect` exited with 0.

**Cause.** A reset stream is forgotten, and an application that has closed it never looks again. The intake's *cut* covered only bytes that had already arrived.
`wick-connect` counted a cut only if `Splice` met the reset, and took an `End` that ran out of time for a success.

**Fix.** One rule with 113, 114 and 125: `End` fails if the other end has dropped anything that was written to a `Stream`. The writer notes, and saves, a stop or a reset that leaves bytes unacknowledged.
`wick-connect` counts every connection that does not end in good order, and exits with 0 only once the session has closed with all read.

**Tests.** `TestEndFailsIfTheServiceDroppedBytesOnTheirWayThoughTheSourceHasRestarted`, `TestAnEndFailsIfARestartCutAnUploadWhoseConnectionHadEnded`, `TestAnEndThatRunsOutOfTimeWithBytesUnreadFails`.

**Cost.** `End` also fails when the other application meant to close early, or when last words cross a close, as those of TLS can. A client that aborts a connection costs `wick-connect` its exit code of 0.
The session's state has a version 3, which is written only when it has one of the two new flags. Streams that are used only through a `Tx` are not counted: their application sees the reset in their status.

**Found by** the outside review of 2100203, where it looked at the protocol.
