# 951: a few downloads that were not read left a session's others 1 KiB a round trip

**How it showed.** With three bulk streams that a source did not acknowledge, on a spool of 512 MiB, its fourth had room for 1,024 bytes. On the default spool it takes six, by arithmetic. `wick-connect` has a stream for each connection.

**Cause.** All of a session's bulk streams shared one allowance, and each had only a receipt's worth of its own.

**Fix.** A quarter of the allowance is divided among the 64 bulk streams that a session can have. On an empty default spool each so has 256 KiB, whatever the others do.

**Test.** `TestDownloadsThatAreNotReadLeaveRoomForASessionsOtherStreams`, which fails without it.

**Cost.** A lone download may hold three quarters of what it did. That slows it only once the allowance is under 16 MiB. The session's bound is as it was.

**Attacked** on the real programs. Beside four downloads that were not read, a page of 200 KB took 2 to 13 s on a busy machine, where it had been unfinished after 40. Alone it takes 0.7. Reading found [997](bug-997-room-came-back-unheard.md).

**Found by** a tester of the clients, by reading.
