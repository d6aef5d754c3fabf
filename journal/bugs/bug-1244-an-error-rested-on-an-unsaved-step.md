# 1244: an error from `Call` rested on a step that a crash then lost

**Found by** the second outside check of the record.

**How it showed.** With slow syncs and one kill, 28 of 41 requests that were called "already done" were never done.

**Cause.** A step's error was returned at once, though the step had read records that were not yet saved.

**Fix.** The driver's `Update` waits for those before it returns the error. That covers `Call`, `Attach` and `Session.Update` at both ends. If the save fails, the caller has that error instead.

**Test.** `TestACallsErrorRestsOnlyOnWhatIsSaved`.

**Cost.** A step that fails waits for a pass, as one that succeeds does.
