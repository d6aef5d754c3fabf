# 3037: An unconfirmed voiding or "no history" was dropped with no warning

**Found by** the outside test of the source's pages. *Lock*, *Erase* and closing the tab said nothing, and the codename then brought back everything.

**Cause.** `CheckSent` and each template had a list of what may be unsent, and none had the choices.

**Fix.** `View.Pending` is the one list for the pages. `CheckSent` names a choice beside anything else that is unsent, so a lock, an erasure and the exit code do too.

**Test.** `kept.test.js`, "a choice that is not confirmed".

**Cost.** None.
