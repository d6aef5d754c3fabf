# 3045: a leader on a narrow link stopped the cell, and could not pass the lead

**Found by** the outside test of the main job at its limits.

**How it showed.** The leader's link fell to 2 Mbit/s during four uploads. No desk confirmed a reply for 42 to 70 s.

**Cause.** Raft passes the lead only to an heir that has the whole log, and the log stayed ahead. Heartbeats still arrived, so nobody stood. Often no check of health named an heir at all, since every desk was equally slow.

**Fix.** A leader whose entries have waited 3 s for a majority tells its most advanced follower to stand, and stops its own clock for 3 s (`replica/yield.go`). It does so only if the others are well, are a majority, and hear one another.

**Tests.** `TestALeaderOnANarrowLinkLetsTheLeadBeTaken`, `TestALeaderThatTheOthersNeedKeepsTheLead`, `TestALeaderThatKeepsYieldingIsGivenTimeToFinish`.

**Cost.** A leader cannot tell its own narrow link from everyone's. Then the election gains nothing, and what was not committed is sent again. So a leader has 15 s first, and twice as long after each time that it has yielded in ten minutes.
