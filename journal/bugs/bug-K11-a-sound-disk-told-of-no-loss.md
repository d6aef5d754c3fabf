# K11: the salvage of a sound disk that was behind told of no loss

**Found by** the review of the manual's stated limits.

**How it showed.** Conversations that only the lost disks had were gone, and editors had no word of that.

**Cause.** Only damage counted as a loss.

**Fix.** Every salvage of a node that has peers leaves the note which tells editors that whole conversations may be lost. An upgrade from level 1 or 2 does not.

**Test.** `TestTheSalvageOfOneSoundDiskOfSeveralTellsOfALoss`.

**Cost.** The restored cell checks every head before editors see it.

**What is left.** The loss itself. A majority confirmed those tips, and that majority is gone. Waiting for every disk would stop the cell whenever one desk is down.
