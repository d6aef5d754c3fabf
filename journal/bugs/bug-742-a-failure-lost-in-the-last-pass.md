# 742: a failure that a session's last pass had saved was not reported

**How it showed.** A service called `End` while its source was away. The source came back 20 seconds later, and aborted. `End` and `Err` gave `ErrClosed`, the state stayed `Ending` with no reason,
and `Delivery` said "saved", three times of three. At 201882ef the same programs gave `ErrFailed` and "failed", as they still did if the source was back in two seconds.

**Cause.** The fix for [741](bug-741-an-end-that-was-never-saved.md). An ended session stays for 15 seconds once its source knows, counted from the close. So an answer that comes later retires it in the very pass that hears it.
`Save` tells of that with an error, and so the cause that it had just saved counted as one that never would be.

**Fix.** The pass that retires a session has saved its cause. The same programs then gave `ErrFailed` and "failed", three times of three.

**Test.** `TestAnEndThatIsSavedByTheLastPassCounts`, which fails without it.

**Cost.** None.

**Found by** a tester of the fix for 741, on the real programs.

**Attacked** by reading only. Only `retire` gives `ErrRetired`, and only `Save` calls it, last of all. By then the pass has been committed, if it changed anything, and the session has been buried with the same cause. A failure of either gives its own error. The test fails without the fix.
