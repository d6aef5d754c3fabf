# 159: `wick-connect` exited with 0 after dropping connections that it had not yet taken

**How it showed.** Five clients connected, sent and closed, and it was interrupted at once. In 3 of 10 runs the server got one or none, and nothing said so.

**Cause.** Closing the listener threw away the kernel's queue, and a connection that had just been accepted was not yet counted.

**Fix.** At the interrupt it connects to its own port, and takes all that come before that connection. If it cannot, it fails.

**Test.** `TestConnectionsThatWereMadeBeforeAnInterruptAreCarried`.

**Cost.** One connection to itself. One that is made after the interrupt is still reset, uncounted.

**Not taken.** Accepting until a short deadline passes, which a starved process can miss with the queue full.

**Found by** a tester of the clients, on the real programs.
