# 3005: One desk with a failed disk stopped receipts and deletions

**Found by** the outside test of a cell's core.

**How it showed.** With archives that took 0.4 s, no receipt came in 90 s.

**Cause.** A barrier needed three requests within one term: see 3002.

**Fix.** As for 3002.

**Test.** `TestAFollowerThatKeepsRestartingStopsNeitherTheLogNorABarrier`.

**Cost.** None more.
