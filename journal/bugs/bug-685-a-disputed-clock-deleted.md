# 685: a clock that too few could outvote deleted things

**Closed** by [the calendar](../calendar.md), which replaced the code and the tests that are named below.

**How it showed.** Three desks, with `keep_days = 180`.

- The network's only authority was 400 days behind for a minute. The desks dated their audit lines by it, and the next sweep deleted them.
- A desk and one of three authorities were 400 days ahead, and another authority was down. The sweep deleted 5 conversations of 5, and the whole audit log.

**Cause.** The network's time is a best guess, and both stamps and the sweep took it for certain. A sole authority decides it alone.
With two readings that differ, a node keeps any time of its own between them.

**Fix.** The clock also says how much earlier and later it may be (`intake.Node.ClockDoubt`, a new exported name, which any service that deletes by age needs).
The sweep goes by the time that a majority says has passed. Conversations, audit lines, an account's removal and a closed cell's places are stamped no earlier than
the time that was last beyond dispute, carried on by the monotonic clock. With a sole authority that is when it last agreed with the desk. For a desk that starts in doubt, see [686](bug-686-a-desk-that-starts-in-doubt.md).
While the clocks agree, or the wrong one is outvoted, nothing changes. Keys, sign-ins and codes go by the network's time, as before.

**Test.** `TestATimeThatIsInDisputeIsInDoubt`, `TestATimeThatNoMajorityBearsOutDeletesNothing`, `TestALineWrittenWhileTheNetworksTimeIsBehindIsKept`,
`TestASoleAuthoritysClockDatesNothingEarly`, `TestARemovalWhileTheNetworksTimeIsBehindVoidsInvitations`.

**Cost.** While one authority is behind and another is down, deleting waits.

**Not built.** Always stamping with the later of the desk's clock and the network's: any desk that is ahead would then put the inbox and the log out of order, even with three authorities to outvote it.

**Attacked** on the real programs, with three desks, built with the check's knob for the clock and a sweep every 10 s.
The sole authority behind: 5 new lines of 5 were deleted before the fix, and none after. The shared clock ahead: 2 conversations of 5 and the sign-in were deleted before, and nothing after.
While a sole authority is far behind, *All that match* selects nothing, and says so, as it did before.

The fix as first written believed the desk's own clock if that had never agreed with a sole authority. One desk that started 400 days ahead then dated 4 conversations of 5 in the next year,
for good, and *All that match* passed them over. That rule has gone: see 686. A removal was not stamped by the later time, and so left an unused invitation valid; that was found by reading.
See also [687](bug-687-a-line-older-than-its-conversation.md).

**Attacked again.** The check's seeds 40, 41, 42 and 47 passed with 685 to 687, and 7001 and 30007 with [688](bug-688-one-wrong-clock-dated-ahead.md) and [689](bug-689-lines-out-of-order.md), which that attack found.
It left [785](bug-785-a-sole-authority-that-is-ahead.md) open.

**Found by** a tester of the core, on the real programs.
