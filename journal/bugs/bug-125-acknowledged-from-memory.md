# 125: a session with no `Dir` acknowledged bytes that were only in its memory

**How it showed.** The service's `WaitSaved` and `End` gave nil for bytes that such a source had not read, and then dropped.

**Cause.** A save to memory counted as a save.

**Fix.** Such a source says so in a flag that forward packets did not use. Its window already shows how much it has released, so the intake reports that as saved, and asks until it is all.
The reports' `received` still stops repeats. To hold that back instead would have had a slow reader's whole window sent again in every round; this was not tried.

**Tests.** `TestASourceWithNoFolderAcknowledgesOnlyWhatItsApplicationHasRead`, `TestADisklessSourceIsAskedUntilItHasSaidWhatItRead`.

**Cost.** The service's `WaitSaved` and `End` wait for such a source to read. The service learns that the source has no folder. An earlier intake ignores the flag. The state is saved as version 3.

**Attacked.** The second test passed with the asking taken out, since its source read at once. `TestAServiceDoesNotCloseBeforeADisklessSourceHasRead` has one that reads late, and loses its word of that. The code held.

**Found by** the outside review of 2100203, where it looked at the protocol.

**What was left** ended with [four outcomes](../four-outcomes.md).
