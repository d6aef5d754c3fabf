# Refills that follow need

## The problem

`site-lost` had a p99 of 22 to 26 s at 40,000 sessions, and 3.5 s at a twentieth ([sites.md](sites.md)). A lost site kills three blocks in four, so half of all sources fell under a quarter of a stock and gave first aid at once.
The other half followed within a minute, when the lost gateways had their stocks written off. Each such step up is some ten real packets, and ten of lingering cover.

At a fifth of the size, on seven threads of a Xeon, the sources went from 1.2 to 4.9 cores in the two seconds after the view, and replies queued for a second. Over a third of a source's time is making blocks.
The simulation gives what they would do with processors enough: 60,000 packets and 450,000 blocks a second, where a surge alone takes 13,000 and 41,000.

## The design

**The intake can still call for blocks.** A quarter of its stock works, and any reply that arrives starts a conversation, which is supplied at once. All of it fails in about one session in 300.
So only that case needs a bound. A quiet source sends its aid in place of cover, counts three survivors as one supply, and hurries only if the round is incomplete when its grace period ends.

Figures are from the simulation, for 40,000 sessions, sampled by rank. The peak is over three seconds, and the surge's is while that runs. The limit allows 700 replies over 6 s.

| each on top of the last | peak packets a second | peak blocks | in the surge: packets, blocks | replies over 6 s |
| --- | --- | --- | --- | --- |
| no fault | 13,000 | 41,000 | 13,000, 41,000 | 0 |
| before | 60,000 | 451,000 | 49,000, 231,000 | 140 |
| a grace period; no reserve in a thinned stock; inherited blocks are discounted | 22,000 | 173,000 | 18,000, 119,000 | 50 |
| aid of eight blocks, and the rest after the snapshot | 22,000 | 154,000 | 19,000, 93,000 | 80 |
| a conversation that has paused counts as quiet | 21,000 | 101,000 | 18,000, 92,000 | 110 |
| the same rules from half a stock down | 27,000 | 85,000 | 18,000, 82,000 | 90 |
| supplies bring the last one's blocks again | 27,000 | 82,000 | 18,000, 74,000 | 30 |

The last column is a few sessions' luck, and differences under 100 mean little. The peak of 27,000 comes 25 s after the view, when the grace periods end, and is three quarters cover.

At a fifth (8,000 sessions, twelve relays a layer, 70 s of traffic, seed 101, one run each), up to the last row but one:

| | sources' busiest cores | queue in the surge | reply p99, slowest | source p99 |
| --- | --- | --- | --- | --- |
| before | 4.9 | 0.7 s | 5.24, 8.3 | 7.66 |
| after | 2.5 | none | 4.85, 13.4 | 3.43 |

**What it costs.** With processors to spare, a storm is quicker: at 2,500 sessions on 150 relays, the 50 s round the fault had a p99 of 3.6 s before, and 6.2 s after. A burst now waits a round trip for its blocks.
At full size the p99 was 4.9 s on one machine, and 3.5 s on nine. But there one session lost its whole stock and waited 50.6 s for a supply, for no cause that was shown. The simulation had one of 34 s, by plain bad luck.
So survivors now stand in for one supply fewer, which by arithmetic makes that three times rarer. The figures above are from before that.

**What it shows of a source** (argued). When it hurries depends on how many of its blocks passed the lost relays, which the service is told anyway, and on its slots. It never depends on its gateways:
the sources that lost none could rest longer, and do not. The short forms of `outage`, `hoard` and `watcher` hold as before.

Two more faults were found by reading. A new owner took inherited blocks for fresh, and sent six copies where twenty were needed. And a new view woke only starved sessions, though the simulation woke all, so real repairs waited for their timers.

## Not built

- **Blocks that work again when their relays return.** A generation must end, or a last-layer relay could have itself evicted, and see the gateways of the blocks that are then named. Blocks for a returning gateway do work.
- **One extra slot for each source, with no lingering.** It would take a fifth of the packets, and is less cover.
- **All of a quiet source's supplies as patient ones.** Tried: 4% fewer commits, but it put off changes of keys.
- **A list of waiting sessions in the view.** New messages come to a hundred other sessions each second, so all need blocks soon anyway.

## When a whole cell must refill

No block survives, so every source must land a packet, and only the blocks can be made cheaper. A round's later supplies now have four fresh blocks and twelve again, and the rest of the stock waits for the snapshot.
An [earlier thin round](watermarks.md#tried-and-taken-back-22534588) had only the four, so one reply took a whole supply.

`blackout` with a cell that always drops its blocks, at 4,400 sessions on three threads each, side by side, seed 201: the slowest reply went from 20.6 to 15.1 s, and p99.9 from 17.1 to 12.7. The median of those written in the outage stayed at 10 s.
The sources were saturated for 14 s either way, now mostly by packets and knocks. **So replies still queue in such a refill.**

**Wrong guess: that eight supplies were enough by themselves.** The rest of the stock had been two more chances. Without them a seed of `TestASecondOutageGetsFirstAidToo` lost eleven packets running, and waited 63 s. Half a round more now follows while the source lingers.
And a stock that a snapshot shows to be dry is one session's trouble, so it is refilled at once, as before.

A probe likewise has eight fresh blocks and the last one's eight, which halves an idle source's blocks for 1.7 KB. Four fresh ones, as first sketched, would bring six a minute, and an intake whose replies vanish spends ten.

**After the gateways restart,** a source makes one link first, so for 10 s a reply takes twice the copies. The run above showed no gain from that, since its backlog waited for the first link.
Only a source that had bytes in the last 2 R now gives first aid then, which took the busiest seconds from 22,000 blocks to 14,000.

## Openings

An opening made 140 blocks for a stock of 60. Its confirmations now repeat their blocks, and its first snapshots, which overtake most of its supplies, no longer start a second round of aid. It makes 116, in as many packets and as soon.
