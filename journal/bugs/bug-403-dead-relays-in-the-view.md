# 403: dead relays that stay in the view stall replies

**How it shows.** With no majority of the authorities, or relays that drop only some packets, the view keeps relays that do not work. With three of 50 alive in each layer, a reply had not come after ten minutes in the simulation.

**Cause.** Paths are drawn uniformly from the view, so one in 4,600 then works.

**Not fixed. No source can mend it safely.** All that a source learns of a relay is which of its own packets and blocks are answered, and the service decides that.
Take a service that runs one relay in each layer, and answers only what has come through all three, on the blocks that begin with its own. Its relays drop every reply that goes on to another.
To the source this is exactly a network in which those three are the only live relays. So a source that resumes within a few round trips there must soon send a good share of its packets through those three,
and would do so here too. The service would then see which gateway each came from and went to. More copies on uniform paths are safe, but one path in 125,000 works, so one reply would take over an hour of a source's whole budget of blocks.

**Loops of its own** would tell a source what the service cannot falsify. But it has to find one working path first, among the same 4,600, or 125,000 with one live relay in each layer: 38 minutes or 17 hours, at two packets a second.
To ask each hop which of the next it can reach is quick, and lets its gateway choose the whole path. The intake's loops, which mended [405](bug-405-large-stock-and-dry-intake.md), are no help: the paths are the source's.

**So somebody must be believed about who is dead, and can then choose the relays.** Today that takes two authorities. The gateways are the only others who could, so that was designed in full, on paper:
a notice with no keys, which needs no signature of the relay's, is dated just after the last word on it, and is countersigned by each gateway at which it has failed three knocks. The view already takes such a notice for a departure.
It would mend a crash with no majority, in some 15 s. It was not built, because each rule for when a source takes one makes a worse bug:

| a source takes it | then |
| --- | --- |
| always, as with other notices | Most gateways can at any time leave only their own three relays in the view, and follow each packet from end to end. |
| once the authorities have been silent for 12 minutes | The same, for any source whose two gateways withhold opinions. And each source changes its paths by its own clock, which shows the service how wrong that is. |
| once both its gateways have told it | A source with one gateway down keeps another view, which tells the service [whose gateway that is](bug-506-a-sources-gateways.md). |
| if one authority agrees too | One liar and most gateways are enough, with the other two authorities up. And it does nothing with all three down. |

None would find a relay that answers a knock and drops packets. A stall ends when the authorities return, and a source that has been found stays found. Five authorities, which a network may have, outlast two that are down.

**Test.** `TestAReplyResumesThoughMostListedRelaysAreDead`, marked.

**Attacked** by reading, and in the simulation. The argument holds for the promise as it is worded, with one live relay in each layer: uniform paths on a view that stands are promised too, and all three cannot be kept.
It does not show that nothing helps in a milder case, where neither more copies nor a source's loops would take long, and those were not tried. With 15 of 50 dead in each layer, 99 short replies in 100 took under 12 s. With 25, one in ten took over nine minutes, and with 32 most had not come after twenty.

**Found by** the outside review of 2100203, where it looked at the protocol and the project's own admissions.

## Favouring paths that have answered

This was built in the simulation, and measured. With a chance of *q*, each relay of a block or a packet is that of one of the last 32 blocks that were answered. It was on from the start of the fault, since a service can be silent whenever it likes.
There are 50 relays in a layer, 10% loss a hop, and 40 seeds.

| what it gains: a short reply's median and p90, in seconds, cut off at 600 | uniform | *q* = 0.1 | *q* = 0.5 |
| --- | --- | --- | --- |
| 25 dead in each layer | 3, 23 | 2, 10 | 1, 9 |
| 32 dead | 53, 600 | 8, 600 | 1, 279 |
| 47 dead, as in the test | 600, 600 | 600, 600 | 600, 600 |

| what it gives away, after 45 minutes | uniform | *q* = 0.1 | *q* = 0.5 |
| --- | --- | --- | --- |
| A service answers only on blocks that begin at its relay: the source's packets that enter by that relay | 1.8% | **11.7%** | **50.7%** |
| It has a relay in each layer, and adds them in turn: sources with a packet through all three in ten minutes | 0 of 40 | 0 | **7** |
| A middle relay, with no service, passes replies only to one of the last layer: replies by that one | 1.9% | 2.0% | 2.2% |

A relay of the first layer sees which gateway a packet came from. So a service steers a source by just the share that is favoured, and where the stall is worst nothing has answered, and nothing is gained. **It was not kept.**
