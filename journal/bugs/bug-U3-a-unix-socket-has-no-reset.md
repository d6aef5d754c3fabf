# U3: a server on a Unix socket took a cut upload for a clean end

**Found by** a reading of the manual, and shown by the outside record of clients' requests.

**How it showed.** `wick-connect` was killed half way, and the server read a clean end.

**The cause.** A Unix socket has no reset.

**What was considered.** Linux does give the server `ECONNRESET` if we close with its bytes unread. But a server that takes an upload has said nothing yet, and we cannot put a byte in our own queue. Leaving the connection open for ever leaks it, and a kill of `serve` closes it all the same.

**The fix.** `serve` refuses a Unix socket unless the operator says that its protocol marks its own ends.

**The test.** `TestAUnixSocketNeedsAProtocolThatMarksItsEnds`.

**The cost.** An upgrade step for each such server.
