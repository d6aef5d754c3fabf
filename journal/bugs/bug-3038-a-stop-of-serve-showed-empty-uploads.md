# 3038: a stop of `wick serve` showed its server empty uploads that ended cleanly

**Found by** the outside test of the clients.

**How it showed.** Up to 53 of 60 connections ended cleanly after no bytes, in 13 of 20 restarts.

**The cause.** A socket was set to reset on closing only once its dial had returned. The kernel ends the handshake before that. `wick-connect` had the same gap after each accept.

**The fix.** The option is set before the handshake, on the dialler's socket and on the listener (`internal/command/forward/options.go`).

**The test.** `TestADialThatIsGivenUpIsNoEmptyUpload`, and `TestASocketThatIsClosedUnderUsIsReset` for the listener.

**The cost.** None.
