# 1328: a length overrides a stale version

**Found by** the test of the fixes to editors' acts.

**How it showed.** A stale version with `read` and a large `length` passed the guard on spam and on widening.

**The cause.** That of 1323.

**The fix.** That of 1323.

**The test.** `TestALengthLimitsOnlyTheMarkAsRead`.

**The cost.** None.
