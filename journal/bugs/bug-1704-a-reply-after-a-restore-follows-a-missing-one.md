# 1704: after a restore, a reply is marked as following a missing entry

**Found by** `TestWhoMayReadAtADesk`, on seed 0.

**How it shows.** The source reconnects after a restore that lost entries. The next reply is verified, and has the flaw *missing*.

**Closed,** with no change of its own. The test still demands a reply with no flaw, after restores and on second devices. Seed 0 passes and runs in `make test`, and [a thousand seeds](../one-signed-record.md#the-test) have passed.
The test's acts have changed since, so today's seed 0 is another story, and no commit was shown to be the mend. Where a restore has lost a reply's parent, the mark is true, and docs/sealing.md gives it milder words.
