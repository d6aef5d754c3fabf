# 086: the check excused talk of damage from before there was any

**How it showed.** By reading. Since [085](bug-085-three-plants-that-were-missed.md), damage explains a handler's failure. That is right: a node that meets a flipped bit should warn and stop, and the check took the warning for a fault of the node's.
The same words are a finding on a node whose bits were not flipped. But a node that was ever harmed was excused for its whole log, also for the 20 s and more before the first harm.

**Fix.** What a node has said of damage is noted just before the first harm, and is a finding. A handler's failure is excused only by a value that does not decrypt. No limit, seed or load has changed.

**Test.** `TestFlippedBitsExcuseNothingThatANodeSaidBefore`, which fails if nothing is noted.

**Cost.** None.

**Found by** the second reader of that allowance, by reading.

**Second reading.** It is stricter, and nowhere weaker. The words that excuse a handler's failure contain the old ones, so they excuse less. A node that was never harmed is judged as before, and a harmed one now also for what it said earlier.
`rot` is called just before each harm, in both trials that do any, and a second call keeps what the first noted. A node that has once been harmed is still excused for the rest of the run, even after its copy has been replaced.
