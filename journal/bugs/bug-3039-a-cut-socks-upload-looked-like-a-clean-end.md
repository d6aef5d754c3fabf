# 3039: through SOCKS5, an upload that was cut looked like a clean end

**Found by** the outside test of services and inputs.

**How it showed.** A client sent 16,000 bytes before the proxy's reply, and was reset. The server read them, and a clean end.

**The cause.** The kernel tells a reset to one call. That was the write of the reply, whose error was dropped.

**The fix.** A connection is carried only if its client takes the reply. One that had said something counts as cut.

**The test.** `TestAClientThatLeavesBeforeTheProxysReplyIsNotCarried`.

**The cost.** A client that sends early and closes both ways without waiting for the reply has nothing delivered. It was never told that it was connected.
