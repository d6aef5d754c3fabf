# 920: a crowded session kept a service from going back

**How it showed.** A session had 128 streams open, and one that had been cut. Its state was written in version 4, though no upgrade had been finished. The earlier program, 28f773c, stops at that.

**Cause.** The fix for [162](bug-162-going-back-failed-a-crowded-session.md) took a new version, and did not wait for a level.

**Fix.** While the cut streams do not fit the state, they are saved beside it, under a key that the earlier program passes over. It forgot them at once in any case. The state keeps version 2 or 3, both of which that program reads.
Version 4 is still read, and the next save replaces it.

**Test.** `TestAnEarlierProgramCanGoOnWithACrowdedSessionAndThisOneKeepsItsCuts`, which fails without the fix, and the sample `session-with-cuts-apart.1`. It replaces the test that asked for version 4.

**Cost.** One more entry in each save of such a session, of up to 64 streams.

**Not taken.** A new level. Until an operator had finished the upgrade, the cuts that do not fit would have been forgotten, and counted as saved after a restart.

**Two more that took no level,** by reading, and need none.

- An earlier node answers `wick.meet/1` as any call that it lacks, and never reads the register. A cell that has sessions, or is the first, does not wait for the meeting. Any other takes no newcomer until each other cell has an upgraded node.
- An earlier desk cannot make out the chore `memo`. It fails before it has touched anything, warns, and leaves the chore for an upgraded one. Until then that choice has no memo, as none had before.

**Attacked.** On the real programs, a session with 128 streams and a cut went to d3680e4e and back, at each end, and stayed open. By reading, that program read version 4 and passes `c` over, so a session that it takes over while crowded forgets its cuts there, as with 28f773c.
A second reader finds the new test stricter than the old, which asked for the very version that was the bug.

**What that leaves** needs no test. The earlier program may call refused bytes saved, which is [157](bug-157-refused-bytes-counted-as-saved.md) itself, and going back brings its bugs back with it: a cut that it has dropped is not known again afterwards.
So does a choice with no memo. No change to this program reaches either. The new cell's wait ends as the upgrade goes on, and the manual and its log say so.

**Found by** a tester of the fix for 157, on the real programs.
