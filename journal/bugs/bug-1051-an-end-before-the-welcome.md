# 1051: `End` just after `Dial` with `Replace` never returned

**Found by** the outside test of the core.

**How it showed.** The session stayed `Ending` for 90 s on a sound network.

**Cause.** It was closed before it had keys, and then ignored every welcome. An abort hung in the same way.

**Fix.** A close completes only once the session is established. An abort before the welcome has nobody to tell, and finishes at once.

**Test.** `TestASessionCanBeEndedBeforeItsWelcome`, which fails without the fix.

**Cost.** An `End` before the welcome is not saved, since nothing of the session is.
