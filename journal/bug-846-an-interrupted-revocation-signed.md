# 846: a revocation that was interrupted signed all the same

**How it showed.** `wick key revoke` was interrupted while it waited for gateways that were paused. It said that the network could not be asked, and rewrote both files, which were old copies.

**Cause.** The fix for 845 took the interruption for the gateways' silence.

**Fix.** It fails, and says that nothing was revoked.

**Test.** `TestARevocationThatIsInterruptedSignsNothing`, which fails without it. The same case was run again on the real programs.

**Cost.** None.

**Found by** a tester of the fix for 845, on the real programs.
