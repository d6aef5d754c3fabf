# 996: a step of more than some 45,000 small records is refused, though it is under 5 MiB

This is what is left of [950](bug-950-a-step-of-many-small-records.md). The step fails alone and says why, and nothing of it is saved.

**Cause.** A step is one write to the store, which takes 8 MiB and counts some 150 bytes for the smallest record.

**What was tried.** [995](bug-995-lawful-steps-were-refused.md) gives a step all of that which is safe. 5 MiB of the shortest keys would be a write of over 200 MiB, which no node of an earlier build would take.
To save it in parts would need a log of its own to keep it atomic.

**Test.** `TestAnyStepOfUnder5MiBIsSaved`, which is expected to fail.

**Found by** a tester of the core, on the real programs.

**Stated as a limit,** in [the manual](../../docs/services.md#your-own-program-and-its-restarts). `TestAStepOfTooManyRecordsSaysToSplitIt` replaces the marked test, with the same step.

A second reader found the new test less strict than the marked one, and accepted it as a limit, not as a mend.
