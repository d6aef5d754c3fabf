# K85: after a lost burst, a reply could take over twenty round trips

**Found by** `TestALostBurstResumesWithinTwentyRoundTrips`, on seed 1178.

**The cause.** The reserve made four tries in that time, and kept four blocks back. All eight replies were lost.

**The fix.** It makes five, and keeps two. See [K86](bug-K86-a-burst-takes-the-whole-stock.md).

**Left.** Random loss allows only a bound in probability. At 10% a hop, all ten are lost once in 43,000 times, in place of once in 5,000, and a probe may still come in time.

**The test.** `TestALostBurstIsFollowedByFiveTriesWithinTwentyRoundTrips`, which has that seed.
