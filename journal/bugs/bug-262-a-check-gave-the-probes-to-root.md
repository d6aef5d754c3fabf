# 262: a check gave the desk's probes to root

**Found by** a tester of the fix for [258](bug-258-a-check-by-root.md), on the real programs.

**How it showed.** `install.sh` ran while a desk's spool was moved away. With the spool put back, `/healthz` said that the archive fails.

**The cause.** With no spool, the check took the key's owner for the desk's user. `install.sh` checks a key that is still root's.

**The fix.** It goes by the first of the spool, the key and the folder that is not root's, and gives root nothing.

**The test** is `TestACheckByRootTakesNothingFromADeskWhoseSpoolIsAway`.

**The cost.** None.
