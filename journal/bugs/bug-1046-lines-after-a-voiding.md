# 1046: after an unfinished voiding a script's messages are skipped, and it exits 0

**Found by** the outside test of the clients. The voiding finished by itself, and the rest of the input was never read.

**Cause.** `Run` took a confirmed voiding for the end of the input. So it did after a script's own `/void`.

**Fix.** After any voiding, a script fails if its input has more to send.

**Test.** `TestAScriptFailsIfAVoidingLeavesItsLinesUnsent`.

**Cost.** A pipe that is held open delays the exit by a second. What is written later than that meets a closed pipe.

**What was tried.** Reading to the end of the input would hang a program that holds the pipe open and waits for the exit. It was not built.
