# 785: a sole authority that is ahead dates things ahead

**Closed** by [the calendar](../calendar.md), which replaced the code and the tests that are named below.

**How it showed.** The only authority was 400 days ahead for three seconds. An audit line of that moment was dated in the next year, and stayed at the top of the log.
With ten minutes, a conversation that began meanwhile was dated that much ahead. Nothing is lost, but `keep_days` counts from such a date.

**Cause.** A sole authority decides the network's time, and a stamp is never earlier than that. This is older than [685](bug-685-a-disputed-clock-deleted.md).

**It was open.** `TestASoleAuthorityThatIsAheadDatesNothingLate` is marked.

**Not built.** Stamping by the time that was last beyond dispute. A desk whose machine was suspended sees just the same, would date things early, and so would have them deleted early, which is worse.
Three authorities outvote the wrong one.

**Found by** a tester of the fix for 686, on the real programs.
