# 686: a desk that starts while the time is in doubt can date things early

**Closed** by [the calendar](../calendar.md), which replaced the code and the tests that are named below.

**How it showed.** A desk and one of three authorities started ten minutes behind, while another authority was down. An editor labelled five conversations through that desk.
The next sweep took the conversation and the time of day off all five lines, since each seemed older than its conversation.
With an error of 400 days the desk gets no view, and does not open. But behind a sole authority it opens whatever the error.

**Cause.** The fix of [685](bug-685-a-disputed-clock-deleted.md) stamps by the time that was last beyond dispute, and a desk that has just started knows none.

**Fix, of most of it.** The desk gives its node the time of its cell's newest audit line (`intake.Node.RecallTime`, a new exported name, since only a service can read its own records).
If the network's time is earlier than that, it has gone back. The desk then stamps by the latest clock that is not outvoted, or by its own, as far as the log bears that out.
On the real programs the five lines were then kept whole, as were five that were written after a restart under a sole authority that was 400 days behind.

**Test.** `TestATimeThatIsInDisputeIsInDoubt`, `TestADeskThatStartsInDoubtGoesByItsLog`, `TestAFoldedLogStillShowsHowLateItIs`.

**Cost.** A read or two when a desk starts.

**What is left.** The log refutes nothing if it is empty, or has been idle for longer than the clock's error. Stamps are then early by that error, as they are in the instant before the log has been read.
`TestANodeThatStartsInDoubtWithOldRecordsStampsNothingEarly` is marked. Nor does the log count while no clock bears it out: `TestANodeThatStartsBehindAndHearsNoMajorityStampsNothingEarly` is marked too.
A lone authority of three does not count as such a clock: `TestANodeThatStartsBehindBelievesOneAuthorityThatItsRecordsBearOut`.

**Tried, and undone.** Believing the later clock whatever the log says. The desk cannot tell one clock that is behind from the other's being ahead, so a single desk
that started ahead dated conversations in the next year, and they would have been kept that much too long. To save the time now and then would narrow the gap, but is a new record on the disk.

**Attacked** on the real programs, with three desks. One line from the future, or eight seconds of drift, had things dated a year ahead: [688](bug-688-one-wrong-clock-dated-ahead.md).
With the only authority down, the desks opened in under a second. By reading, the log is read beside the desk's other work, so an empty or damaged one delays no start. A restore and an upgrade were not tried.

**Found by** reading, and shown by a tester of the fix for 685, on the real programs.
