# K11: the salvage of a sound disk that was behind told of no loss

**Found by** the review of the manual's stated limits.

**How it showed.** Conversations that only the lost disks had were gone, and editors had no word of that.

**Cause.** Only damage counted as a loss.

**Tried, and taken back.** Every salvage of a node with peers left the note which tells editors that whole conversations may be lost. That is one line in `Salvage`. But the note is a conversation of its own, and `TestTheGuide` then failed, since it demands that the inbox have the sources' and no other. The bug is open.

**Test.** `TestTheSalvageOfOneSoundDiskOfSeveralTellsOfALoss`, marked.

**What no fix reaches.** The loss itself. A majority confirmed those tips, and that majority is gone. Waiting for every disk would stop the cell whenever one desk is down.
