# 767: a restore that reached only its own cell left out the next step

**How it showed.** Two cells were restored on machines with new names. Each run said that the other "is not restored", advised what could not work, and said nothing of `take-over`. All did come back.

**The cause.** A backup has only the old addresses, and the advice was given only if every cell was reached.

**The fix.** The advice is given whenever this desk's cell has been restored, and the error says when it may be passed over. Each run still fails: it cannot know that the other cell is back, and must not say so.

**The test** is `TestARestoreOfOnlyItsOwnCellStillTellsOfTakingOver`. There is no cost.

**Found by** a tester of the operator's tools, on the real programs.
