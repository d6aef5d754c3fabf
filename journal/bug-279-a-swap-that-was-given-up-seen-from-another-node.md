# 279: another node cannot tell what came of a swap that was given up

**Open.** It is what is left of 173. **Found by** the author of that fix, by reading. It has not been seen on the real programs.

**How it shows.** A swap fails for want of an answer. A read on another node finds the entry as it was, and the swap is then made, once.
It is made only if the entry still has the version that it names. So it undoes no later change, unless it makes an entry that another has made and deleted meanwhile.

**Why it is not mended.** The proposal may be anywhere on its way, and no other node knows of it. A read would have to move every node's fence first, which makes each read a write that voids all swaps under way.

**The test.** `TestAReadOnAnotherNodeTellsWhatCameOfASwapThatWasGivenUp`. It has up to 50 rounds. With one, it missed the bug once in some fifty runs on a starved core, since a try lasts only a second.
