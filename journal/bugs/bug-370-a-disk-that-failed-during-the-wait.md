# 370: a node panicked if its disk failed while it waited to start

**How it showed.** Seed 12000 of the check, with the harder storm. A node waited 30 s for the others, its disk began to give errors meanwhile, and when they came it died of a nil pointer in `raiseTerm`. Nothing was lost.

**Cause.** `raiseTerm` reads the log a second time, and did not look at whether it could.

**Fix.** It fails with the disk's error, and says that the data may be sound. The node stops, and looks at its disk afresh when it starts again.

**Test.** `TestALogThatCanNoLongerBeReadStopsAStartWithoutAPanic`, which panics without the fix.

**Cost.** None.

**Found by** the check, in the run named here.
