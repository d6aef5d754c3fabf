# 1404: lifting a restriction from before sealing showed a tip that its editor had not seen

**Found by** the third outside test of the clients.

**How it showed.** A `PATCH` with an earlier version got a 204.

**Cause.** The program judged widening by the signed audience alone, and there was none.

**Fix.** It goes by the desk's restriction too.

**Test.** `TestLiftingARestrictionFromBeforeSealingShowsNothingUnseen`.

**Cost.** None.
