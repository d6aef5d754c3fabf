# 086: the check excused talk of damage from before there was any

**How it showed.** By reading. Since [085](bug-085-three-plants-that-were-missed.md), damage explains a handler's failure. That is right: a node that meets a flipped bit should warn and stop, and the check took the warning for a fault of the node's.
The same words are a finding on a node whose bits were not flipped. But a node that was ever harmed was excused for its whole log, also for the 20 s and more before the first harm.

**Fix.** What a node has said of damage is noted just before the first harm, and is a finding. A handler's failure is excused only by a value that does not decrypt. No limit, seed or load has changed.

**Test.** `TestFlippedBitsExcuseNothingThatANodeSaidBefore`, which fails if nothing is noted.

**Cost.** None.

**Found by** the second reader of that allowance, by reading.
