# 094: two tests of the spool forgot the node's own upkeep

**How it showed.** Each failed once, at a load of over 500.

- `TestTheLogInMemoryIsBoundedInBytes`: a write failed, since the node had stopped.
- `TestAHoleInAFollowersLogIsDamageOnlyIfALaterWriteFollows`: a hole in the last tip was called damage.

**Cause.** The tests were wrong. The first wrote its ballast unsealed. A node examines its copy some 15 s after it starts, and rightly stopped at a record that does not decrypt; on a quick machine the test is over by then.
The second took its last tip for the log's last write. But a node makes a write of its own a quarter of a second after it starts, and if that follows the tip, the hole is indeed damage.

**Fix.** The ballast is sealed. The log is ended after the last tip, as a crash would end it. The assertions, sizes and limits are the same.

**Test.** With unsealed ballast written slowly, the node stopped after 16 s; sealed, the first test passes with a pause of 20 s put in. With the node's own write put in after the tips, the second failed as it had, and now passes.

**Cost.** None.

**A second reader** found both as strict. The first fails if the log is never trimmed. The second fails if no hole is called damage, and, 5 times of 5, if a follower's own commit is taken for a later write: the state that follows the last tip is kept.

**Found by** the project's own tests, run again and again on a loaded machine.

**Two more failed in that run, and were left alone.** `TestRateLimit` needs a gateway that can read faster than its limit. With a tenth of a core, under the race detector, it failed 20 times of 20: mostly the limit was never reached within the minute that its link is given.
`TestMakingRoomDropsNoSavedBytesUnsaid` ran out of its two minutes in `End`. With a quarter of a core it passed 8 times of 8, in 140 s for its two halves, so half of that share would fail it with no stall. That is the likely cause, and is not proved.
