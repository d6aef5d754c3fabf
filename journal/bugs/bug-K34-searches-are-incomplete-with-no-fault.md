# K34: two searches call themselves incomplete with no fault

**Found by** record 8141 `cells-upgrade-restore`, in [the refused work](../refused-work.md).

**How it showed.** Both were at one desk, while fifteen runs shared 19 cores.

**The cause.** Not known. They may have run out of time.

**Not mended.** Nobody has explained it.

**The test.** That seed, by timing.

**Seen again** with that seed, through the converter: 8 of the 136 last searches, and no other promise was broken. The run shared three cores with another test of two cells.
Its median search took 2.7 s and the slowest 12 s, where a desk waits a few seconds for another cell. So both runs were starved. It has not been run on quiet cores.

**Run again** once each, with version 5 of the tip line: 8141 `cells-upgrade-restore`, and 8141 `cells-restore`, which has no upgrade. Neither had an incomplete search. The first showed 1841 and 1843.
The judge counts a cell that misses a search's time limit as incomplete too, which fits a starved machine. That was not reproduced.
