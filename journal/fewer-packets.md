# Packets that buy nothing

## The problem

Relays and gateways were to take 0.70 of 085e5acd's cores, and [a packet's cost](hops-floor.md) has no large part left to save. A packet that is not sent spares five nodes and a source.
**We saved 7% of the packets, which about pays for what sealing and the tip line's welcome had added. So that aim is missed.**

All figures are from the simulation unless they say otherwise. a92c0550 has the census, and the patches that lost.

## The census

`newsday`'s chat, surge and faults, for 4,000 sessions, with no uploads and no churn.

| | a second | |
| --- | --- | --- |
| editors' messages, with their copies and repairs | 223 | 17% |
| receipts for supplies | 118 | 9% |
| other receipts | 39 | 3% |
| sources' messages | 112 | 8% |
| their acknowledgements and supplies, above the quiet rate | 103 | 8% |
| quiet slots, a third of them used | 403 | 30% |
| cover, while a source lingers at a higher rate | 327 | 25% |

We had expected the waste to be in the receipts. But a source that steps up lingers for a dozen packets, however little it had to send. And it stepped up for any small shortfall within 20 s of a conversation,
which a lost supply or a receipt's two blocks would often make.

## Kept

The rates, and how long a source lingers, are as they were. But a source steps up less often, so less cover follows.

| | its own gain |
| --- | --- |
| A stock that is 70% full is made up in the slots that there are. | Sources send 6.6% fewer packets. |
| A source races once it is short by two fifths, and not half. | It costs 2.4% of those again. The p99 falls by 0.01 s, and a third fewer messages wait for a block. |
| The receipt for a session's first bytes waits a hold for the service's answer. | An opening is sent 18.7 replies for 25.1, and makes 119 blocks for 130. A service that does not answer opens a hold later, with half a commit more. |
| The snapshot for an opening's supplies waits two seconds, and not one. | 17.2 replies, and 6.3 commits for 6.9. |
| So does that for a stock of over 64. | At a capacity of 128, receipts fall by 12% and commits by 5%. |

An opening used to spend just over the 24 blocks by which a source told that its session was in use. It now spends fewer, so a source also takes its first quiet moment for the end of the opening.

Together, for 6,000 or 8,000 sessions, with the same messages before and after:

| seeds 21 and 22, or 3 | sources' packets a second | p99, before | after |
| --- | --- | --- | --- |
| `newsday` | 1,419 became 1,301 | 1.84 s | 1.80 |
| `worst-minute` | 1,453 became 1,336 | 2.01, 1.99 | 1.92, 1.90 |
| `site-lost` | 1,714 became 1,628 | 3.18, 3.41 | 3.04, 3.21 |
| `blackout` | 1,976 became 1,910 | 8.67, 8.70 | 8.93, 8.68 |
| `sixteen` | 2,652 became 2,430 | 6.20, 6.11 | 5.96, 6.13 |
| 20% lost at each hop | 2,410 became 2,140 | 2.52, 2.44 | 2.29, 2.38 |

On real nodes, 085e5acd ran beside e4c1bf9f, which seals: `newsday` at a scale of 0.06, on 20 relays, without IFMA, seed 7102, once.

| | sources' packets | replies | blocks made | relays' cores | gateways' | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 085e5acd | 112,598 | 42,597 | 620,341 | 0.280 | 0.059 | 1.92 s |
| e4c1bf9f | 108,840 | 43,266 | 501,392 | 0.277 | 0.058 | 1.93 |

An opening with no greeting now looks more like one with. So the control in the attack on readers fell from an AUC of 0.85 to 0.65, and now has five to thirteen times the sessions.

**Editions.** In a real run, `newsday`'s five silent relays ended their probations in four editions, each of which goes to every link. They now wait for each other. In the authorities' simulation six returned in
one or two views on 59 seeds of 60, and in five on the other. Their evictions still take four editions, since to wait there loses packets.
A gateway must not do such waiting itself: one that had just started would publish the news sooner, which would mark its sources.

## Lost

| | gain | why not |
| --- | --- | --- |
| The intake ignores a supply that has crossed a snapshot of a full stock. | 0.8% of packets, 3% of commits | It also ignored the blocks for new keys. And while replies vanished, ignored supplies pushed the held blocks' paths out of the source's memory. |
| Acknowledgements carry the last supply again. | 1% of packets, 6 to 10% of the blocks made | A second way to repeat a supply, for little. |
| A source overlooks 12 or 16 missing blocks, and not 8. | 3 or 5% of packets | The p99 rose by 0.02 or 0.06 s. |
| It supplies ahead only after 12 blocks' demand. | 13% of the blocks made | The p99 rose by 0.06 s. |
| Three acknowledgements, and not four. | 0.7% | More repairs, and 0.03 s. |
| A message's receipt on three blocks, so that fewer are sent again. | none | |
| Every snapshot waits two seconds. | 1% | Its p99.9 was worse in most runs. |
| At 128, eleven copies, and fewer in a burst. | none at the same blocks a message | |
