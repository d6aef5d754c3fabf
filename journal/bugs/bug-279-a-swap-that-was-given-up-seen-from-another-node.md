# 279: another node cannot tell what came of a swap that was given up

**Closed** by saying what is so, and by a way to settle it: see the end. It is what is left of 173. **Found by** the author of that fix, by reading. It has not been seen on the real programs.

**How it shows.** A swap fails for want of an answer. A read on another node finds the entry as it was, and the swap is then made, once.
It is made only if the entry still has the version that it names. So it undoes no later change, unless it makes an entry that another has made and deleted meanwhile.

**Why it cannot be mended while a swap is one write.** Take two runs. In one a node has sent a swap, which is still on its way; in the other it has sent none. A second node has the same messages in both, and so reads the same.
For its answer to be final in the first, the read must make the swap fail, and so must write, in both. Each read would then void every swap under way, and a page that is left open would keep everyone from signing in.
Nor would that do for an account: the request can wait in a paused desk's socket, before there is any swap to void. A deadline would make every read wait it out, and rests on clocks.

**Attacked**, by reading. That does not show that no fix is possible, since it takes a swap to be one write. In two, the first would only announce it, and the second would be sent only if the caller still waited once the first was saved.
A later read anywhere would then either meet the announcement and void that one swap, or know that none can follow.

**That was tried, and lost.** It took some 70 lines. A node wrote a group's keys in its fence, then asked which callers still waited, and sent their swaps on condition that the fence had not moved.
`Get` and `Range` looked at every fence. If one named a key of theirs they waited for it to move, and after a second moved it themselves, so that the swap had to be announced again.
In a second form each new announcement doubled that wait, up to 8 s. With either, the test below passed all its 50 rounds, and the store's other tests of swaps passed too, in one run each.

The figures are from three runs of three nodes in one process, under the race detector, on a busy machine. For the last three rows the swapping node was held up each time that it was about to send the swap,
while a healthy node read the key ten times a second.

| | as it is | a wait of a second | a wait that doubles |
| --- | --- | --- | --- |
| writes for each swap | 1 | 2 | 2 |
| a swap, at the median | 6 to 7 ms | 10 to 13 ms | 9 to 10 ms |
| held up for 0.5 s: the slowest read | 5 to 9 ms | 0.4 to 0.5 s | 0.4 to 0.5 s |
| held up for 1.5 s: the slowest read | 6 to 14 ms | 1.0 to 1.1 s | 1.5 s |
| held up for 1.5 s: the swap | 3.0 s | **not made in 15 s** | 4.6 s |

- **One slow node holds up the healthy ones, or they starve it.** A reader that meets an announcement cannot tell a slow node from one that has given up. It must wait, or void the swap.
  It cannot finish the swap itself, since the announcement would then be the one write again. Today a read needs only a majority. And the readers are there: with several cells, each desk reads every account and login once a second.
- **An editor could still be told the same wrong thing.** The second step helps only if the node knows that its caller has gone. A paused desk does not, until it has woken and heard the hanging up, which a proxy may hide.
  A swap was held up with its caller still seeming to wait. Another node read the entry as absent, and voided the swap, which was announced again and made: in three runs of three, in both forms, as without them.
  To fail a voided swap would mend that case, at the price of the starving above, and not the request that waits in the desk's socket. Nor does a desk of another cell see this cell's fences.

So it would have mended the test and left the known issue, at a cost to every desk. It was not run on the real programs, nor beside an earlier release, whose nodes would neither announce nor look.
To mend the rest, the editor's client would have to take the second step, with the announcement saved in every cell. That is another API, which a script of today would not use, and it was not built.
No promise says that a request with no answer is not served later.

**Nothing is left to try within today's formats.** The request that waits in a paused desk's socket has touched nothing that another desk can see, so no change to the store reaches it.
It can only be refused for what it carries: a deadline, or a ticket that a later read makes void. Today's clients send neither, and must still be served.

**What holds.** The fix for [176](bug-176-a-change-that-was-given-up-at-another-desk.md) makes a late change harmless, and not known. A swap has that already, since it names a version, and no account's entry is ever deleted.
A late removal does outrank a setting-up that did not know of it. That is meant: it can only shut out.

**What was considered**, for an entry that was made and deleted meanwhile: a key that every such deletion moves, and every group of swaps compares. One node that kept making and deleting entries could then keep
the others from saving any. It was not built, and would not mend what the test shows.

**The remedy.** No read is made final. A change to an account that gets no answer is reported as "outcome unknown", and an administrator can *settle* the account.
Every cell writes the account again with a higher count, which fails any swap on its way. The pages' forms carry that count, which refuses the request that waits in a paused desk's socket.
A form that a script makes up with no `version` is still served late. Settling needs every cell, and says which did not answer.

**The tests.** `TestNoEarlierChangeIsMadeOnceAnAccountIsSettled` has the desk's part. The marked test demanded that a plain read be final, which the argument above rules out.
`TestAnotherNodeCanSettleWhatCameOfASwapThatWasGivenUp` replaces it: the same held swap and 50 rounds, with a settling write before the read that must be final.

**A form with no version** is now refused once its account has been settled, so settling stops every earlier request.
