# 271: `wick-connect` exited with 0 after cutting an answer

**How it showed.** A client sent its request and closed its half. An interrupt then reset it in the middle of the answer, with no word, and an exit code of 0.

**Cause.** The end waited only for what was being sent.

**Fix.** It then waits as long again for each connection to be over both ways, and fails if one is not.

**Test.** `TestAnEndSucceedsOnlyIfTheAnswerIsWhole`. Two tests of the wait for the service's word now have their server end its answer first, and one of `serve` ends the session by itself.

**Cost.** A client that has left cannot be told from one that still listens. So a server that never closes makes the exit code 1.

**Found by** testers of the clients and of the core, each on the real programs.
