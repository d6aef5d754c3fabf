# 001: a return was refused while a stranger had a seat on another node

**How it showed.** `TestAReturningSourceDisplacesAStrangerOnAnyNode` failed now and then with "the service is full".

**The cause.** A return was spared the final refusal only if its own node had a stranger, or the ledger already showed one leaving. So a node that was slow for 3 s, or whose strangers had just been loaded, had it refused.

**The fix.** A shard's tally says whether its owner has a stranger, an idle session, or one that has yet to report. While any does, a return that has done its work is not refused.

**The test.** `TestAReturnIsNotRefusedWhileAStrangerHasASeatOnAnotherNode`, `TestAPaidReturnIsNotRefusedWhileAnyNodeHasAWeakerSession`.

**The cost.** A flag in the tally: see 407 for the format. A return may still be refused while a slow node has only a silent `Known` session to give up.

**Its test can still run out of time on a starved machine.** It did so twice under the race detector, at loads of 97 and 240 on 32 cores. In the slowest of 40 further runs, 52 s of 68 went on the proof of work:
45 million hashes where 8 million is the mean, at 1.2 µs each. It was let in 3.5 s later. That is a lottery, and no stall, so neither the test nor the system was changed.
`TestOneReturnEndsOneSession` once lost the same lottery, at a load of 85. The detector is what makes it close: a hash takes 85 ns without it, and 670 with. So the tests no longer watch SHA-256's own package, which brings that to 300.

**Found by** the outside review of 2100203, where it looked at the project's own admissions.

## What was left: a slow node with only a silent session to give up

**Fix.** Every 5 s a node counts the sessions that would make way for their silence, and its tally's flag covers those too.

**Test.** `TestANodeTellsTheOthersOfASilentSessionThatWouldMakeWay`.

**Cost.** One look at each session in 5 s.
