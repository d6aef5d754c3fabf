# 466: a source that moved to a faster connection was still told that it was too slow

**How it showed.** Told to use a faster connection, a default source was given one, with a new address. It took 61 s to open. A `constant` one took 15 s, but only thanks to the pulls of [515](bug-515-padding-before-consent.md).

**Cause.** A quiet gateway is pinged along with a packet, and during the [hold](bug-505-pinging.md) there are none. So dead links were left for TCP to find.

**Fix.** A link that has been found slow is pinged after 15 s of quiet, like any other. The link that replaces it is timed afresh. The two sources then opened in 10 and 19 s.

**Test.** `TestASourceThatIsHeldBackNoticesThatItsLinksHaveDied`.

**Cost.** A ping to each gateway every 15 to 20 s, during the hold.

**Not taken.** Timing a living link again and again, in case it has sped up. Each trial is another chance for a slow link to pass by luck, and a load for pings to find. To stop and try again, or to lock and unlock, times it afresh.

**Found by** a tester of the fix for 505, on the real programs.
