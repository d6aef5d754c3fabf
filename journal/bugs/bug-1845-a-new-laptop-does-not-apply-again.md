# 1845: a new laptop does not apply again after a restore

**Found by** reading, in search of the cause of the record's seed 31003. It is not that cause. A Go test that imitated the restore showed it.

**How it shows.** A restore brings back the application of an editor's old laptop. The new one cannot be enrolled until its program is started again.

**Cause.** A program displaces another identity only once in a run, so that two computers do not take turns.

**What was tried.** Always displacing an identity that has been enrolled, in `keystore.go`. That passed its test, but came too late to be tested from outside, so neither is kept.

**Mend.** A program remembers the time of the request that it displaced, and displaces again any that is no later. `TestANewLaptopAsksAgainIfARestoreBringsBackTheOldOnesRequest` shows it.
