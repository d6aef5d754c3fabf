# Deriving the bounds on a stalled reply

The stages behind the table in [docs/resumption.md](../docs/resumption.md), as of b2a2f602.

## Terms

The clock starts at *recovery*: each layer has a working relay, both ends have a view that lists the working nodes and no others, the source is connected, and the session's owner can commit.
With no majority of the authorities, gateways [vouch for a restarted node](../docs/directory.md) as quickly. The stream has *resumed* when the source opens a reply that carries waiting bytes.

Holds and slots are exponential, so no number of seconds is a hard bound. The bounds count stages. A *crossing* is half a round trip, 1.5 s on average. A *slot* is the wait until the source next sends:
0.5 s or less with a backlog, and 10 s when quiet. *R* is the round trip that the ends plan with: 3 s, and never over 16.

## When the authorities see it

The source knows every block's path, so the view tells it when its stock is dead. Its own restart, a reconnection, or a restart in which its whole cell drops its blocks tells it as much. It has then been *told*:

1. **2 slots.** It gives [first aid](../docs/sessions.md). A knock may take one slot, but never two running. Beside its own messages, only every third packet is sure to have room.
2. **A crossing.** The supply names every dead block, so the intake is left with live ones.
3. **1 s.** A reply that waited for blocks leaves at once, as does one whose paths the view has lost. Any other goes with the snapshot.
4. **A crossing.**

Several faults together add 2 R. A restart of the whole cell [as a rule kills no block](../docs/sessions.md), and a waiting reply leaves as soon as the cell serves.

A restart of the gateways kills no block. The intake spends none while no gateway is listed, and a waiting reply leaves as soon as one is. If it spent some before the view showed the outage, it has kept
the last few for this. If only a part of the stock died, its own repairs get through on the rest, every R + 1 s.
While an eighth of it works, a quiet source's two slots may be quiet ones, for [a grace period](../docs/sessions.md) of up to 31 s.

If all the gateways or a whole layer pass nothing, they stay listed, and the view shows an [outage](../docs/directory.md). A session whose replies are unanswered then keeps half of its stock, unless it hears its source.
Once probes return, which takes a crossing, every such round starts again at full strength. That takes another. The source does nothing new, so nothing more shows of it, and a false word makes no source send.
The view may go on showing an outage that has ended, as when authorities stop meanwhile. So a sixth of the stock is freed when the intake's own loops come back.

## When the intake's node sees it

The authorities may have no majority, or the relays may drop only the intake's packets. So once a session's replies have gone unanswered for R, its node's *lookout* sends loops through the three layers to itself, six in a round trip, or 48 while it suspects [a loss](../docs/sessions.md). They take no block.
When none has come back for three round trips, such sessions keep a sixth of a stock, for as long as that lasts and they do not hear their sources. Then:

1. **A crossing, and half a round trip.** Three loops come back within one round trip.
2. **A crossing.** Every round that was unanswered starts again at once.

An outage that is too short for that is met by the intake's own repairs, which are by then at most 2 R + 1 s apart. The source does nothing new, so nothing more shows of it.
If a second fault that no view shows outlasts the first, those tries are wasted, and [a reply can wait for minutes](bugs/bug-984-where-the-loops-are-worse-than-none.md).

## When nothing has told it

Suppose that the intake's replies all vanish beyond the relays, while the view stays the same. The source's last snapshot shows a full stock, and it has nothing to send.
No burst takes the intake's [reserve](../docs/sessions.md), so it tries again after R + 1 s, and then at growing gaps. Any reply that arrives tells the source. If the outage is long:

1. **A crossing, and 4 slots.** An old reply may still arrive, and be acknowledged.
2. **45 s** after its last packet at the latest, a probe is due.
3. **2 slots**, which are quiet ones.
4. **A crossing.** The intake takes the probe's blocks if it is short.
5. **45 s**, the longest wait between rounds.
6. **A crossing.**

Probes bring about 11 blocks a minute, and those rounds spend 8, so the intake can keep trying through an outage of any length.

**A dry intake, with no sign in the view,** has lost its shelves, or has spent its stock while nothing passed the source's gateways, which takes over five minutes for a short reply ([930](bugs/bug-930-a-dry-intake-and-sound-relays.md)). It skips step 5, but has to wait for a probe to arrive. One attempt takes up to 45 s, 2 quiet slots and a round trip, and a third of them are lost.
**So its real bound is minutes: 32 s at the median, 192 s for 99 in 100.** No design meets 60 s: were every quiet slot a probe, that figure would be 69 s, and it would
[break an attack's limit](long-tail.md#a-dry-intake-again).

## With random loss

A crossing loses a packet with chance *p* = 0.344. An attempt succeeds if one supply and one of two replies arrive, so it fails with a chance of at most 1 - (1 - *p*)(1 - *p*²) = 0.42, and six fail
with 0.56%. A source that has been told tries again when its supplies lapse. That takes at most 6 R.

In the simulation, with 64 blocks, outages of 1 s to 20 minutes and 2,000 seeds for each line, none took more than six attempts:

| seconds from recovery to delivery | p50 | p99 | longest |
| --- | --- | --- | --- |
| the source was cut off | 2.1 | 6.2 | 8 |
| a layer died, and one relay returned | 2.7 | 6.0 | 9 |
| the source restarted | 1.9 | 3.5 | 5 |
| the whole cell dropped its blocks, or was restored | 2.7 | 5.8 | 10 |
| untold: the relays passed nothing for ten minutes | 4.4 | 9.0 | 12 |
| untold: replies vanished | 5.3 | 45 | 97 |
| untold: everything vanished both ways, at the gateways | 6.1 | 145 | 254 |
| untold: the intake lost its blocks | 32 | 192 | 357 |

    go test ./internal/protocol/session -run Resumes -v -seeds 20000

## Faults together

`TestNoOrdealOutlastsItsBound` draws twelve faults in pairs and threes, in every order, upon a session that is opening, talking or quiet. They strike relays, gateways, the source, the intake, its power, its backup,
the authorities and the queues. The next reply must resume within the table's bound. A seed that fails can be told in full by the transcripts' command `ordeal`.

    go test ./internal/protocol/session -run Ordeal -seeds 18720
    go test ./internal/protocol/session -run '^$' -bench Ordeals -benchtime 18720x    # with random loss

## What takes longer

These are argued from the code. No test holds them to these figures.

- **A source that writes just before its probe is due** supplies only after 2 R of silence, and 6 slots. A change of view leaves it up to 3 R of that silence.
- **Dead relays, while the authorities have no majority,** stay in the view, and are loss that it does not show. Both ends [send more](../docs/sessions.md), by the loss that the loops measure, which carries most replies while half of each layer works. [A source must not avoid them by itself](bugs/bug-403-dead-relays-in-the-view.md).
- **A longer message, or bulk,** waits for its next round, and one more round trip for the blocks that it needs.
- **An outage that no view has shown yet** can take a whole round of first aid, as can bad luck. A quiet source then has the untold bound.
- **A source that has not been answered for hours** makes blocks no faster than they expire, so that it never runs out. Where keys last a day, an attempt then takes a minute or two.
