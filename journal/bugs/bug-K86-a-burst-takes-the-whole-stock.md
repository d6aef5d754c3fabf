# K86: a burst or an outage took every block that the intake could have asked with

**Found by** `blackout` and `site-lost` [on real machines](../sites.md). [K85](bug-K85-a-lost-burst.md), [K89](bug-K89-the-grace-period.md), [930](bug-930-a-dry-intake-and-sound-relays.md) and [984](bug-984-where-the-loops-are-worse-than-none.md) share its cause.

**How it showed.** A quiet source's reply waited for a probe, which takes most of a minute and now and then several.

**The cause.** Any one reply that arrives wakes a source, so blocks are worth most if they leave at different times. The intake spent them together in four ways:

- A view that had lost most paths lifted the reserve, as if the source would now hurry. After a restart of the gateways it does nothing, and after a lost site it has its grace.
- Each repair had a full set of copies, however many had gone unanswered. A stock was down to its reserve in 40 s.
- The first few loops after an outage could pass for a lossy way, which lifts the reserve too.
- And while loops were lost it kept a quarter, which after a long reply was all that it had, so it did not try at all.

**The fix.** The reserve goes by what is heard of the source. Only a supply lifts it, and a view halves it. It grows when a round goes unanswered, and after three it is the whole stock.
The gaps between pairs grow with the silence, and as the blocks run out. That paces an absent source too, so the wait of ten minutes for those is gone. A source does nothing new.

These are seconds from the fault's end, at the median and p99, in the simulation: 300 seeds, 64 blocks and 10% loss a hop. A long reply is 20 KB.

| | reply | before | after |
| --- | --- | --- | --- |
| a burst dies with the gateways, which restart | | 31, 198 | 5, 15 |
| a burst is lost just after a site | | 11, 29 | 7, 27 |
| a site is lost, and nothing else | short | 1.1, 6 | 1.2, **11** |
| the relays pass nothing for 10 minutes | short | 5, 10 | 5, **12** |
| for 90 s, and the gateways for 10 s more | short | 5, 92 | 4, 27 |
| | long | 7, 164 | 7, 122 |
| for 20 s, and the gateways for 40 s more | short | 18, 140 | 19, 75 |
| | long | 28, 288 | 25, 114 |
| for 90 s, and no loop comes back | short | 35, 173 | 17, 71 |
| for 10 s, and no loop comes back | long | 28, 182 | 6, 22 |
| the gateways pass nothing for 10 s | long | 12, 64 | 6, 22 |
| for 30 s | short | 6, 16 | 8, **27** |
| for 2 minutes | long | 23, 223 | 23, 83 |
| for 5 minutes | short | 33, 204 | 18, 71 |
| for 10 minutes | short | 33, 190 | 27, 158 |

**The cost** is in bold: a pair is lost more often than seven copies. A reply to an absent source also takes about twice the commits, since each flight is one.
On a busy day with no fault, 0.14% of the messages wait for a block, in place of 0.13%. That is the mean of six seeds, of which the worst has 0.21%, and had 0.19%.

**Tried, and undone.** A reserve of 16 left 0.5% of a busy day's messages waiting for a block, where 0.2% is allowed. A reserve that is never lifted held back an opening's receipts, and the round trip that was measured then was over twice too long.
To keep half of it from a round trip after each supply left up to 0.27% waiting.

**The tests** are in `internal/protocol/session/reserve_test.go`. `TestABurstThatDiesWithTheGatewaysLeavesBlocksToAskWith` is this case. The scenarios were not run again.
