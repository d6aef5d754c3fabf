# 1571: while syncs are slow, at times no reply is saved

**Found by** `TestRuns/sites_and_leaders`, in at least 3 runs of 9, with the race detector and without.

**How it showed.** Every disk of the cell takes 150 ms to sync, for 6 s. No reply that was begun in the middle 4 s was saved, and the longest waited 11 to 13 s. In runs that pass it waits 6 to 7.

**Cause.** Not known. The test also failed once before fde0e1c2, and the two were not compared, so a later fix may have made it worse.

**Fix.** Open. Running fewer of the lab's runs together did not help, nor did leaving out the detector.

**Test.** The same, marked for that one message. Its other checks still fail it.
