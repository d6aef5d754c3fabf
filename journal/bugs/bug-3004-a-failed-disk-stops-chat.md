# 3004: One desk with a failed disk stopped all chat, if the archives took a second

**Found by** the outside test of a cell's core.

**How it showed.** No reply of 20 was confirmed in a minute.

**Cause.** No writer lived long enough to renew the lease: see 3002.

**Fix.** As for 3002.

**Test.** `TestAFollowerThatKeepsRestartingStopsNeitherTheLogNorABarrier`.

**Cost.** None more.
