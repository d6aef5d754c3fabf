# 3844: A restore that does not wait 30 s fits into a short break, or into the life of an operator's word.

**Found by** a second reading of the tests that [the rule of every archive](../every-archive-answers.md) changed. Two had their gaps lengthened to 30 s. With the earlier gaps they fail. It has not been shown on the programs.

**Cause.** After a break of under 20 s one archive clears the lease, even an emptied one. A word covers a stretch that begins within 30 s. Both rest on a restore's wait of 30 s, which `--force` and `--desks-are-off` skip.

**Open.** Those restores could wait too, at 30 s each. That was not built.

**Tests.** `TestAnEmptiedBucketClearsNoLeaseAfterAShortBreak` and `TestARunningProceedVouchesForNoStretchAfterTimeForAForcedRestore`, both marked.
