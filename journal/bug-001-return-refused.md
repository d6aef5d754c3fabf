# 001: a return was refused while a stranger had a seat on another node

**How it showed.** `TestAReturningSourceDisplacesAStrangerOnAnyNode` failed now and then with "the service is full".

**The cause.** A return was spared the final refusal only if its own node had a stranger, or the ledger already showed one leaving. So a node that was slow for 3 s, or whose strangers had just been loaded, had it refused.

**The fix.** A shard's tally says whether its owner has a stranger, an idle session, or one that has yet to report. While any does, a return that has done its work is not refused.

**The test.** `TestAReturnIsNotRefusedWhileAStrangerHasASeatOnAnotherNode`, `TestAPaidReturnIsNotRefusedWhileAnyNodeHasAWeakerSession`.

**The cost.** A flag in the tally: see 407 for the format. A return may still be refused while a slow node has only a silent `Known` session to give up.
