# 3483: a desk on a slow link is sent many times what it lacks, and restarts

**Found by** the outside test of going back.

**How it showed.** One desk of three missed 150 notes, and returned on a shaped link. At 100 Mbit/s it served after 5 s and 5 MB. At 4 Mbit/s it restarted, and served after 45 s and 20 MB. At 0.4 Mbit/s it had restarted 12 times in 200 s, and did not serve. Each admission begins a new term. The sound desks' reads waited 0.5 s at most. 84cdfc99 was no better.

**Cause,** by reading. Raft repeats an append of up to 1 MB to a follower that it probes, after each heartbeat's answer, and the copies queue on the link. `watchFeeding` counts only a new last entry as being fed. The surveys in `awaitLog` time out behind the queue, so the leader counts as lost.

**Fix.** A probe carries no more than a kilobyte, and each entry is sent once (`replica/feed.go`). The bytes of an append or a spool count as progress while they arrive, for both waits (`unfed.go`).

**Test.** `TestANodeCatchesUpOverAVeryNarrowLinkAtItsFirstTry`: at 0.4 Mbit/s, an entry of a megabyte takes 21 s.

**Cost.** A follower that lacks more than a kilobyte waits one more round trip after an election.
