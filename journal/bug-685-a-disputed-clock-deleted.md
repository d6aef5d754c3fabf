# 685: a clock that too few could outvote deleted things

**How it showed.** Three desks, with `keep_days = 180`.

- The network's only authority was 400 days behind for a minute. The desks dated their audit lines by it, and the next sweep deleted them.
- A desk and one of three authorities were 400 days ahead, and another authority was down. The sweep deleted 5 conversations of 5, and the whole audit log.

**Cause.** The network's time is a best guess, and both stamps and the sweep took it for certain. A sole authority decides it alone.
With two readings that differ, a node keeps any time of its own between them.

**Fix.** The clock also says how much earlier and later it may be (`intake.Node.ClockDoubt`, a new exported name, which any service that deletes by age needs).
The sweep goes by the time that a majority says has passed. Conversations, audit lines and a closed cell's places are stamped no earlier than
the time that was last beyond dispute, carried on by the monotonic clock. With a sole authority that is when it last agreed with the desk, or the desk's own time if it never has.
While the clocks agree, or the wrong one is outvoted, nothing changes. Keys, sign-ins and codes go by the network's time, as before.

**Test.** `TestATimeThatIsInDisputeIsInDoubt`, `TestATimeThatNoMajorityBearsOutDeletesNothing`, `TestALineWrittenWhileTheNetworksTimeIsBehindIsKept`,
`TestASoleAuthoritysClockDatesNothingEarly`.

**Cost.** While one authority is behind and another is down, deleting waits. With a sole authority, a desk that *starts* with its clock ahead dates
things in the future until it is put right, and those are kept too long. It cannot tell that from an authority that is behind, and only the other mistake loses data.

**Not built.** Always stamping with the later of the desk's clock and the network's: any desk that is ahead would then put the inbox and the log out of order, even with three authorities to outvote it.

**Its limit**, by reading. A desk that starts while it shares a clock that is behind with one authority, and another is down, has never known a better time, and stamps by that one.

**Found by** a tester of the core, on the real programs.
