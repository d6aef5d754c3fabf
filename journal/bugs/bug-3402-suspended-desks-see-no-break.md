# 3402: desks that were suspended saw no break, and confirmed after a restore

**Found by** the outside test of the lease and the cold start.

**How it showed.** With the monotonic clock set back by a pause, replaced desks confirmed for 0.6 s, or for good if they reached no archive.

**The cause.** The lease and the hearing went by Go's monotonic clock, which leaves out a suspend.

**The fix.** Both also go by the time of day, and end as soon as either clock says so. If neither has moved, a gap of 6 s in most authorities' own times is a break.

**The tests.** `TestASuspendIsABreak`, `TestALeaseLapsesWhileItsMachineIsSuspended`, `TestTheAuthoritiesOwnTimesShowAPauseThatNoClockHereDoes`.

**The cost.** A clock that is set forward by seconds is a break, so chat then waits if no archive and no other desk answers. What is left is 3371.
