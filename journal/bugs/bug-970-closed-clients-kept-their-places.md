# 970: 32 clients that had closed kept `wick-connect` from taking any more

**How it showed.** A server sent a small heartbeat, and would have learnt from a failed write that its client had gone. 32 clients each read one, and closed.
After six minutes the server still fed them all, and each new connection waited 30 s and was reset.

**Cause.** What is said to a side that has closed was ignored up to 1 MiB, at each of the two programs, with no limit of time. A side that said nothing kept the stream for ever.

**Fix.** Once a side has gone and all its words are passed on, the connection is let go after 10 s. A socket has gone when a write of nothing fails,
which it does once its other end has refused some bytes, or a probe of TCP's keep-alive. So one that has only closed its half is kept, and the words of one that has gone are still delivered.
A service can now stop reading with nothing lost, so `wick-connect` itself counts a connection as cut if it has ignored any of its bytes.

**Tests.** `TestASideThatHasClosedIsLetGo` and `TestAConnectionThatSpeaksAfterTheServiceHasLeftIsCut`, which fail without the fix, and `TestASideThatHasOnlyFinishedTalkingIsKept`.
`TestASideThatStopsListeningIsStillHeard` now sets the 10 s aside, so that a slow machine cannot fail it.

**Cost.** If neither side says anything, it takes until the closed socket's kernel has forgotten it: on Linux, a minute or so.
Only Linux shows a socket's queue. Elsewhere a client that talks, and is more than 10 s behind in reading an answer whose server has left, can be reset, as it would be without Wick.

**Attacked** on the real programs: a reader that took 45 s over an answer whose server had left, a server that read 30 s after its client had left, and either side silent for 90 s after the other had closed its half. All came whole.
A kill of `serve` 25 s after a client had left spared the session. The test that now sets the 10 s aside was read again: it checks all that it did, though no longer with the real limit.

**Found by** a tester of clients and connectors, on the real programs.
