# 159: `wick-connect` exited with 0 after dropping connections that it had not yet taken

**How it showed.** Five clients connected, sent and closed, and it was interrupted at once. In 3 of 10 runs the server got one or none, and nothing said so.

**Cause.** Closing the listener threw away the kernel's queue, and a connection that had just been accepted was not yet counted.

**Fix.** At the interrupt it connects to its own port, and takes all that come before that connection. If it cannot, it fails.

**Test.** `TestConnectionsThatWereMadeBeforeAnInterruptAreCarried`.

**Cost.** One connection to itself. One that is made after the interrupt is still reset, uncounted.

**Not taken.** Accepting until a short deadline passes, which a starved process can miss with the queue full.

**Found by** a tester of the clients, on the real programs.

## What was left: a connection made during the interrupt was reset, uncounted

**Found by** a reading of the cost above.

**How it showed.** A client connected, sent and left between the last that was taken and the listener's closing.

**Cause.** The kernel completes handshakes for as long as the listener is open.

**Fix.** On Linux a socket filter first stops new handshakes. The queue is then taken until it has been empty for 100 ms.

**Test.** `TestAShutDoorLetsNobodyInAndKeepsThoseWhoCameBefore`, and the slow `TestAConnectionDuringAnInterruptIsRefusedOrCounted`.

**Cost.** 100 ms at the interrupt. A client that comes just then is refused a second later. Other systems still have the gap.

**Not taken.** Keeping the listener open and counting each late connection as cut. The gap would only move to its closing.

## Other systems say that they cannot know

Where handshakes cannot be stopped, the end now fails, and says that all before the interrupt arrived. A SOCKS client sends nothing until it is answered, so the proxy has no such gap. Test: `TestAnInterruptIsNoSuccessWhereHandshakesCannotBeStopped`, on Linux with the filter refused.

**Not built.** To fill the listener's queue with its own connections. Each system sizes that queue differently, and none of them could be tried.
