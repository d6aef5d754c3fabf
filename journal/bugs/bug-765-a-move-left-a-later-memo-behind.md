# 765: a move left a later memo behind

**How it showed.** An editor signed out between a move's two runs. The disk was lost before the desk started again. After the restore that sign-in worked. One that ended before the first run stayed ended.

**The cause.** The last run passed over whatever could be read in the new archive, since parts never change. The staff's memo does. Only a desk that ran again would have mended it.

**The fix.** The last run copies every memo again, unless the new archive already has a mark: desks may then have written a later one there.

**What lost.** Looking at the mark after a memo is written, for a desk that a move has missed. That would only return an error, which its callers take as they do an archive that is down: they try again later. See [318](bug-318-restore-undoes-removals.md).

**The test** is `TestAMoveTakesAMemoThatChangedBetweenItsRuns`.

**The cost.** One more copy of each memo, in the last run.

**Attacked.** On the real programs, one editor signed out between the runs, and another once the desk used the new bucket. The last run was then made again, with the old bucket put back as it had been. After a restore both were still signed out.

**Found by** a tester of the operator's tools, by reading, as a doubt about a memo during a move. A second tester showed this case on the real programs.
