# 1103: `--ca` cannot be left out once it has been given

**Found by** the outside test of ordinary inputs.

**Cause.** It is remembered, and no value meant none.

**Fix.** `--ca none` forgets it, as `--proxy none` does, and the guide says so.

**Test.** `TestTheComputersAuthoritiesAreTrustedOnceCAIsNone`. While it was marked, it left the flag out instead.

**Cost.** None.

**What was tried.** On paper: trusting the computer's authorities whenever the flag is left out. Every later run leaves it out, so that would widen trust unasked.
