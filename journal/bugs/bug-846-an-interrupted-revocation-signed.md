# 846: a revocation that was interrupted signed all the same

**How it showed.** `wick key revoke` was interrupted while it waited for gateways that were paused. It said that the network could not be asked, and rewrote both files, which were old copies.

**Cause.** The fix for 845 took the interruption for the gateways' silence.

**Fix.** It fails, and says that nothing was revoked.

**Test.** `TestARevocationThatIsInterruptedSignsNothing`, which fails without it. The same case was run again on the real programs.

**Cost.** None.

**Found by** a tester of the fix for 845, on the real programs.

**Attacked** on the real programs, with both gateways paused. SIGINT, SIGTERM and SIGHUP each left both files as they were. Left alone, it warned and revoked after 5 s. With `network.toml` moved away, old copies counted past the nodes' revocations, as the guide says. The test fails without the fix.
