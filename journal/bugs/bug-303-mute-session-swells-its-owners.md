# 303: one session that no editor can see swelled each of its owners

**How it showed.** A stranger that never said hello filled 32 bulk streams and reset each. The desk kept all 384 MiB, and went to 1.4 GiB at every start.

**Cause.** Streams that were reset counted against no limit, and nothing released their bytes before a hello. And a session was loaded by reading all its state at once, copying its bytes, and only then parking them.

**Fix.** The newsroom releases a reset upload in every stage. The intake reads a session's state 32 entries at a time, and keeps only the lengths of its chunks, which stay parked.

**Tests.** `TestAStrangerWithNoHelloKeepsNothingInAStreamThatItHasReset`, `TestARestoreNeedsNoneOfTheBytesThatStayParked`.

The first case, run again on a real desk: the session holds nothing, and two starts took 324 and 333 MiB.

**Cost.** A load still reads every chunk once.

**Found by** the outside review of 2100203, where it looked at security.
