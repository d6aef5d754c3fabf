# A burst on a thinned stock

## The problem

At full size `site-lost` had a p99 of 4.4 to 4.6 s, against a target of 3. The simulation said 2.9. We had blamed the gap on the machine.

## What the slowest wait for

**The simulation had left out sealing,** which adds 340 bytes to a reply. A burst of twelve then fills three packets, and not one. A small real run, with processors to spare, had 14% of the surge's replies over 3 s.
The simulation had 2.7% without sealing, and 8.7% with it and commits of 130 ms.

A lost site leaves a quarter of the blocks, and for two sources in three half of those end at a dead gateway. So of a whole stock some five replies arrive, and such a burst needs a supply.
That is three crossings: a reply wakes the source, its supply comes, and the replies go again. The traces showed two faults on top of that.

- The stock was gone in 1.5 s, before the burst had ended.
- When the supply came, the waiting messages took only a pair of its blocks at a time, or none. Their rounds counted as sent, and waited four seconds for their repair.

The view and the takeover matter little. Of 2,046 replies over 3 s in one run at full size, 148 were written before the view or within two seconds of it, and 1,882 in the surge.

## What was tried

Each simulated figure is for the surge's 24,000 replies, from 2,000 to 4,000 seeds, with sealing and such commits. The p99 allows about 700 in the whole run. Differences under 60 are luck.

| | over 3 s | starved | |
| --- | --- | --- | --- |
| before | 2,087 | 3,425 | |
| bytes that left on doubtful blocks go again when a supply comes | 1,188 | 3,863 | landed |
| and the trickle spreads the stock over a round trip, with no reserve | 825 | 1,935 | landed, with the reserve |
| the first quiet slot brought forward, alone | 1,102 | 3,165 | landed |
| all three, with no reserve | 501 | 1,445 | two tests need the reserve, for a burst that is lost whole |
| **all three, as landed** | **610** | **2,161** | |
| and spare room goes to the oldest pieces (861d0609) | 534 | 2,360 | 6% more replies, where the processors are the limit |
| a second slot within 6 s, and 16 blocks, with no reserve (20fa0b6e) | 263 | 1,176 | over the budget of `TestALostSiteIsNoStorm`, and worse at full size |

Without sealing, three more lost: more copies for a burst's first message, a lower worth for doubtful blocks, and one block for each message in place of a pair. The last all but ends starving, by making replies slower.

**The slot that is brought forward** depends on the view alone, and the next is put off by half a gap. So it costs each source half a packet, and the surge's seconds have fewer packets than before.
Its first supply has twelve blocks. A block takes 20 µs, so packets are the cost, and blocks are not. Doing the same when a site returns gained little in a flap: 225 replies over 4 s for 243.

### At full size, cut short

These have 40 s of traffic round the fault, and so 34,899 replies. They are **not the scenario as written.** They ran once each, in this order, on 32 threads and seed 9101. "Host" is how long the machine waited for its host.

| | over 3 s | over 5 s | starved | desks' p99 | slowest | busiest | host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all three rules | 4,615 | 352 | 3% | 1.68 | 22.2 | 92% | 82 |
| and a second slot | 9,446 | 717 | 3% | 3.07 | 9.4 | 95% | 64 |
| with no slot brought forward | 2,046 | 242 | 7% | 0.60 | 18.6 | 89% | 3 |

**The machine is the limit there.** In the first run the surge's first four seconds were the best of the three, and then the desks' median went to 0.9 s. The hosts differed, so these runs do not show whether the early slot helps.
We kept it on the simulation's word, and because it halves the starved. A larger budget does not fit in one machine.

### At full size, as written

One run each, on 32 threads. The target is 3 s, 12 s and 2%.

| | seed | p99 | slowest | starved | desks' p99 | host, s | exit |
| --- | --- | --- | --- | --- | --- | --- | --- |
| before, c2cae0f7 | 1 | 4.42 | 44.1 | 3.0% | 0.91 | | 3 |
| with the rules, 206791ef | 1 | 3.88 | 18.5 | | | | 0 |
| the same, 09a79cfb | 9301 | 4.80 | 19.8 | 1.4% | 1.68 | **710** | 3, for an intake node's 1,544 MiB |

In the last the host took up to 30% of the machine. Its slowest 1% waited 2.6 s for the winning copy to leave, where earlier runs had 3.8 to 4.4. **So the starved share is met, and the two waits are not.**

### The small scenarios

These are all the runs, on three or four threads each. Those from 9310 to 9319 ran side by side on one machine.

| p99, slowest; opening | target | seeds |
| --- | --- | --- |
| `flapping-site` | 6, 20 | 9201: 5.8, 6.6. 9310: 5.5, 7.2. 9311: **7.1**, 19.7. 9312: **9.0, 30.4**. 9321, beside tests: **8.8**, 14.5 |
| `after-the-flap` | 6, 15 | 9202: **6.3**, 8.1. 9313: 5.6, **18.3**. 9314: 5.3, 7.2. 9315: 4.6, 6.3 |
| `site-and-authority` | 15, 60; 40 | 9203: 9.6, 16; 35. 9316: 13.6, 41; 29. 9317: 7.5, 31; **58**, and **one item undelivered**. 9318: 10.0, 19; 37 |
| `unseen-gateway-outage`, the slowest beyond its 70 s | 20 | 9319: 3.9 |

The records of the three slow flaps were not kept. Their seeds were run again only to find the cause, and did not show it: 9311 had 6.2 and 9.0, 9312 had 5.5 and 7.4, and 9313 had 5.5 and 9.6. So we do not know whether these rules made that tail.

## The slowest reply

Every survivor can be lost, and the reply then waits for the grace period (K89). From the supplies that 1,500 simulated sources sent, this is how many of a run's sessions are expected to be stuck still.

| seconds after the cut | 10 | 15 | 20 | 30 | 38 |
| --- | --- | --- | --- | --- | --- |
| as landed | 5.0 | 3.7 | 1.6 | 0.08 | 0.01 |
| a grace period of 22 s, for 28 | 5.0 | 2.8 | 0.6 | 0.02 | 0.01 |

So a slowest of 12 s needs every source to have hurried by then, which is the storm. The shorter period moves half as many packets again into the first 20 s, and was not landed.
**One run before these rules had a reply of 44 s, which this does not explain** (2420). Its record was not kept, and 20,000 simulated sessions had none over 13 s.

## A whole layer, and then the gateways (2421)

In a small `three-sites`, five relays of a layer died and the other four passed nothing, for 40 s. One reply came 105 s after the mending, which broke promise 5. The record shows two faults, and both are mended.

- **A burst spent 50 blocks in three seconds, during a signed outage.** Half a stock was kept only once replies had gone unanswered for a round trip. Now it is kept from the first flight on.
- **Seven gateways of twelve were evicted as the layer came back,** the source's two among them, and the last eleven blocks were lost. Its links stayed up, so it did not count as cut off, and went on counting on its stock.
  The simulation had always told a source of that, and the program had not. Now both do.

The tests are `TestABurstThatBeginsInAnOutageLeavesHalfAStockForItsEnd` and `TestASourceRenewsItsStockOnceItsGatewaysAreBackInTheView`, and both failed before. The scenario was not run again.
**The evictions are left** (2422). Those gateways were sound, and were out for 7 to 9 s. Probes that were lost in the outage seem to count against them once the other nodes of their paths pass one again.

## Keeping a relay's key (2181)

It was not built. A flap's slow replies are written as the next cut begins. They wait 2.5 s for the view, find every block dead, and wait 2 s for aid and one to cross. A key that is kept would save the aid's 2 s.
But no source may name a block while its relay may return, and [that slowed `site-lost`](recovery.md#1-aid-was-dropped-when-a-shard-was-handed-back-1980).
Two rules also rest on a generation's end: the strikes for churn, and a restarted cell's question to every listed relay of the first layer. A relay that is away with its key would answer none.

## What could not be deleted

The new rules replace no timer. The grace period still bounds the wait when the early supply is lost, and the reserve when a whole burst is.
