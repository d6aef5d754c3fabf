# 279: another node cannot tell what came of a swap that was given up

**Open.** It is what is left of 173. **Found by** the author of that fix, by reading. It has not been seen on the real programs.

**How it shows.** A swap fails for want of an answer. A read on another node finds the entry as it was, and the swap is then made, once.
It is made only if the entry still has the version that it names. So it undoes no later change, unless it makes an entry that another has made and deleted meanwhile.

**Why it cannot be mended while a swap is one write.** Take two runs. In one a node has sent a swap, which is still on its way; in the other it has sent none. A second node has the same messages in both, and so reads the same.
For its answer to be final in the first, the read must make the swap fail, and so must write, in both. Each read would then void every swap under way, and a page that is left open would keep everyone from signing in.
Nor would that do for an account: the request can wait in a paused desk's socket, before there is any swap to void. A deadline would make every read wait it out, and rests on clocks.

**Attacked**, by reading. That does not show that no fix is possible, since it takes a swap to be one write. In two, the first would only announce it, and the second would be sent only if the caller still waited once the first was saved.
A later read anywhere would then either meet the announcement and void that one swap, or know that none can follow. That would double the writes of every swap, and change the spool. It has not been tried.
It would mend what the test shows, but not the request that waits in a paused desk's socket: for that the editor's client would have to take the second step. Nor does any promise say that a request with no answer is not served later.

**What holds.** The fix for [176](bug-176-a-change-that-was-given-up-at-another-desk.md) makes a late change harmless, and not known. A swap has that already, since it names a version, and no account's entry is ever deleted.
A late removal does outrank a setting-up that did not know of it. That is meant: it can only shut out.

**What was considered**, for an entry that was made and deleted meanwhile: a key that every such deletion moves, and every group of swaps compares. One node that kept making and deleting entries could then keep
the others from saving any. It was not built, and would not mend what the test shows.

**The test.** `TestAReadOnAnotherNodeTellsWhatCameOfASwapThatWasGivenUp`. It has up to 50 rounds. With one, it missed the bug once in some fifty runs on a starved core, since a try lasts only a second.
