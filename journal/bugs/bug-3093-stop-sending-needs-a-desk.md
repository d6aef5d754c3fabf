# 3093: *Stop sending* did not work while no desk answered

**Found by** the outside test of the editors' screens.

**Cause.** Every route first asked a desk who the caller was.

**Fix.** The report and its stop ask for two seconds. They then go by a desk's last word on that sign-in. Nothing else does.

**Test.** `TestWithNoDeskASendingStopsAndFormsComeBack`.

**Cost.** While no desk answers, a sign-in that has been ended elsewhere can still read and stop this computer's replies to many.

That cost was a hole, and 3463 has replaced this fix.
