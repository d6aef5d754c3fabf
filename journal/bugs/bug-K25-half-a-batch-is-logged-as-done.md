# K25: half a batch is logged as done

**Found by** a reading of the code.

**How it showed.** If a batch was refused half-way and its desk died just then, the audit log said "done".

**The cause.** The line was saved with the first message, and only the desk that was asked corrected it.

**The fix.** The step that stops at a refusal saves the line as "partly", with the count.

**The test.** `TestABatchsOwnCommitSaysThatItWasTakenInPart`.

**The cost.** None. A conversation whose owner runs an earlier release is logged as before.
