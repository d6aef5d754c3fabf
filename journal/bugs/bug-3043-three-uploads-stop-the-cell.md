# 3043: on narrow links, three uploads stopped all chat for minutes

**Found by** the outside test of the main job at its limits.

**How it showed.** Each desk had 5 Mbit/s, as `wick network plan` advised. No reply was confirmed for up to 250 s, even after the uploaders had gone. The leader sent 94 MB, and no log grew.

**Cause.** Five things, each of which fed the next.

1. Nothing held uploads to what the links carry.
2. A commit that was only queued was proposed again after a second, with its whole window.
3. A follower's proposals went before its answers to heartbeats, so the leader stepped down.
4. Each new leader probed with up to a megabyte, and repeated that at every heartbeat.
5. The archives' log was copied too: see [3641](bug-3641-a-queued-segment-was-copied.md).

**Fix.** A slow write is followed by a tracer, and not by a copy (`replica/propose.go`). Proposals have a connection of their own (`feeder.go`). Each entry is sent once, within a window (`feed.go`).
The pool of grants falls to nothing while uploads jam commits (`pressure/uploads.go`). The plan gives a desk of three at least 26 Mbit/s. [Sending nothing twice](../sending-nothing-twice.md) has the numbers.

**Tests.** `TestUploadsOnNarrowLinksDoNotStopChat`, `TestASlowWriteIsSentOnceAndCostsNoElection`, `TestAWriteThatRaftDropsIsFoundOut`, and the seeded `TestAnEntryIsSentAgainOnlyIfItWasLost` and `TestUploadsTakeWhatALinkHasLeftAndNoMore`.

**Cost.** On a narrow link uploads get only part of what is left. After any stall of a second in which they were most of a desk's writes, they go on at half their pace or less, and double it every five seconds.
