# 1052: `/quit` in a pipe does not wait for replies during an upload

**Found by** the outside test of the clients. It left at once, with the reply unprinted.

**Cause.** `/quit` was orderly only when nothing was under way.

**Fix.** It is always the end of the input, less the wait for what is being sent.

**Test.** `TestQuitWaitsForRepliesAndNotForAnUpload`.

**Cost.** Offline, such a `/quit` now waits two minutes, as any other does.

**What was tried.** The first test passed without the fix: copying its large file took so long that the reply came anyway. It now quits in a second run.
