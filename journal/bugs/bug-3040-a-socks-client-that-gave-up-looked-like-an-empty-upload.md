# 3040: a SOCKS5 client that gave up looked like an empty upload

**Found by** the outside test of services and inputs.

**How it showed.** curl's limit on connecting passed while the session opened. The server then got a connection with no bytes, and a clean end.

**The cause.** The proxy carried a connection that had closed before its reply.

**The fix.** As for [3039](bug-3039-a-cut-socks-upload-looked-like-a-clean-end.md). A look for an end before the reply was the first idea. It leaves a gap, and would drop a client that has only closed its own half.

**The test.** `TestAClientThatLeavesBeforeTheProxysReplyIsNotCarried`.

**The cost.** On Linux a connection waits for its client's acknowledgement, which takes up to 40 ms.
