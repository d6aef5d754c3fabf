# 670: interrupting `wick-connect` turned a cut upload into a clean end

**How it showed.** A client sent 10,000,000 bytes and closed its half. `wick-connect` was interrupted. The server read 815,077 bytes and a clean end, and answered that it had stored them.
The client's writes all succeeded, and it read that answer. Only the exit code of `wick-connect` told.

**Cause.** A session that is ending takes no more bytes. That counted as a side that has stopped listening, so the rest of the upload was ignored, and then its end was passed on. But the other end was still reading.

**Fix.** A write that fails because the session is ending is a fault like any other, and resets both sides. Once the session is over, what is said is still ignored, so that an answer which has come is delivered, but no end is passed on.

**Tests.** `TestAnUploadThatAnEndHasCutDoesNotEndCleanly` and `TestNoEndIsPassedOnOnceTheSessionIsOver`, which fail without the fix.

**Cost.** A client that says anything more than 10 s after the interrupt is reset at once, even if it was only reading an answer.

**Attacked** on the real programs: 74 runs of `wick-connect` were interrupted at random, at 8% loss, while `serve` was killed. No clean end followed a cut, and no exit of 0 a loss.

**Found by** a tester of clients and connectors, on the real programs.
