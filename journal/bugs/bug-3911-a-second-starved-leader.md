# 3911: a starved leader keeps the lead for a minute, if the one before it was starved too

**Open. Found by** the second outside test of the cell at its limits.

**How it showed.** In a lightly loaded cell the leader ran for 3% of the time until it passed the lead on, and then the new leader did. That one kept the lead and its shards for 32 to 72 s, against 12 s without the first spell. In the longest run `/healthz` passed nearly throughout.

**Cause.** The fix of [3662](bug-3662-the-lead-goes-round-in-a-full-cell.md) lets the first desk's `ledWait` excuse the second's waits. It is cleared early only if the first becomes odd, which it cannot while the second makes the cell look full.

**Fix to try.** Forget `ledWait` once a desk's own waits are an idle desk's again while it still has its shards. In a full cell they would not fall so far.

**Test.** `TestAStarvedLeaderGivesWayThoughTheOneBeforeWasStarvedToo`, which is expected to fail.
