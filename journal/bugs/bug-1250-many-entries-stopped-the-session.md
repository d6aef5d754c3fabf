# 1250: a step with very many shared entries reset its session's streams

**Found by** the second outside check of the record.

**How it showed.** A call that put 100,000 entries had the session loaded again as after a crash.

**Cause.** `PutEntry` did not count what the store adds to each key, so only the store refused the step.

**Fix.** Entries and records are counted by one function, so the step fails alone.

**Test.** `TestAStepWithTooManyEntriesFailsAlone`.

**Cost.** A step takes some 45,000 entries, as it does records. The store took up to twice as many of the smallest.
