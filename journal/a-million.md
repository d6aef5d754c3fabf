# A million sessions

## The problem

`crowd-dozing` is a million sessions on 20 of the network's cores, with a p99 of 2.3 s while a desk and a gateway die in a surge. It had run only at 0.003 of its size ([dozing](dozing.md)).

## A quarter, on one machine

    wick-lab run scenarios/crowd-dozing.toml --out DIR --scale 0.25 --set network.intake=3 --set network.gateways=32 --set 'warmup="420s"'

With 32 gateways, each has as many links as in the whole, and the one cell has a cell's share. The relays are all there, so their fixed cost counts four times over. The warm-up was cut from 600 s to fit the time that we had.
One run, at 290a5ddf, on 32 threads of an EPYC without IFMA. **The machine was 96 to 99% busy throughout, and its host took 9 to 42% of it.**

Every promise held, everything arrived, and no reader ended. But only 154,120 of 240,000 readers were open when the warm-up ended, and the rest opened during the traffic.
So its p99 of 2.81 s and its 12.5 cores are those of a crowd that is opening, and say little of one that dozes. It did show these:

| | |
| --- | --- |
| 330 to 450 openings a second took | 8 to 12 cores of readers, 5 to 6 of relays, 3 of gateways and 2 of the intake: about 55 ms each, where we had reckoned on 16 to 25 |
| a gateway's memory | 511 MiB before the kill, and **564** at the end, against 512 (bug 1272) |
| a change of view | took the gateways from 3 cores to 5 or 6 for ten seconds |
| all processes, and a million sockets | 60 GiB |

## The question that only more machines can answer

The whole opens 2,500 sessions a second for 400 s. By the quarter, that is 100 to 140 cores, 240 GiB, and 22 Gbit/s over all hops. One machine cannot even open a quarter in time.

**With a million sessions open and dozing, when every gateway must tell 16,000 links of each new view, and a desk and a gateway die in the surge: is the p99 under 2.3 s, on 20 cores, with every gateway under 512 MiB?**

It is run once, as written. The machines talk through tunnels, and differ in speed by a factor of two or three. Their number comes from the warm-up, and is the fewest that we expect to get through it:

| for | machines | why |
| --- | --- | --- |
| readers | 18 of 8 cores | 3.7 cores each for openings, which leaves room for a slow machine; 13 GiB each |
| sources | 4 of 6 | apart from the readers, whose views would share their tunnels; 12 cores in the surge |
| relays and gateways | 43 of 4 | 0.42 Gbit/s each way. In `nation` 0.46 worked, and 1.6 had nodes evicted ([nation](nation.md)) |
| desks | 12 of 3 | one each, so that a slow machine holds up one cell |
| editors, archives and authorities | 2 of 4 | |

## What was mended first

**A gateway's memory (1272).** Its heap was 15 KB a link, and 9 of those were TLS's buffers, which grow to two or four times the longest record and never shrink.

| change | by itself |
| --- | --- |
| Records of 1,376 bytes on a source's link, both ways, for 4,096 and more. That is 1% more bytes. | Both ends of a link keep 22 KB after a burst, for 31. Records of 1,030 gave 1.5 KB less, and of 700, 4 less, for 2 and 3% more bytes. |
| A directory borrows its buffer by the frame's length. It had asked by each record's, so every new link grew one that was then lent to nobody. The test of that had not gone through `Queue`. | 8 allocations a directory became none. Those buffers had been 32 MB of a restarted gateway's heap. |
| Garbage of 30% of the heap, for 50, and the allowance at a start dwindles as the heap grows. | By arithmetic 45 MiB, and up to 60 more in a restart. Not measured apart. The collector was 7% of a gateway's profile in the whole run. |

Reading one record at a time would save 2.6 KB more a link, and a smaller table of stubs some 18 MB after a restart. Neither was needed.

**The view's fan-out.** Every edition went to every link within two seconds: two million writes, and as many wake-ups, several times for one fault. A dozer has no use for most of them.
Now a link that has brought no packet for a minute is told at a random moment within 20 s, of all the news by then, or as soon as it sends (`gateway/sweep.go`). Only a network that dozes does this.

| choice | why |
| --- | --- |
| Half of a tier coming or going, an outage, or a new charter is told at once. | A dozer must wake for a dead stock as soon as it did, or promise 5 would change. A revocation should not wait. |
| Each link draws its own moment, afresh. | A slow pass over all links would last longer at a larger gateway, or be out of step at a restarted one, and a service could tell their sources apart. A fixed moment for each link would mark the link. |
| The gateway reads its own editions for that rule. | Its own view is half a second ahead of them, so the edition that brought the news would have looked mild. |

**It lowers the peak, and saves no work that showed.** These are 1,440 readers on two gateways, with a third of a layer failing at 50 s. Old and new ran side by side, on a core each, three times. Thousandths of a core:

| | before | after |
| --- | --- | --- |
| gateways at rest | 36, 40, 42 | 40, 44, 42 |
| gateways, the worst five seconds | 74, 86, 81 | 58, 70, 67 |
| readers, likewise | 76, 100, 86 | 34, 46, 48 |
| gateways, the mean of 30 s | 42, 48, 49 | 43, 49, 48 |
| readers, likewise | 20, 26, 24 | 20, 25, 29 |

We had expected several editions to become one. Why the sum did not fall was not looked into.

A dozer that wakes within those 20 s sends its first packet by the older view. No attack was run against this, and no second reader has looked at it.

**Readers have machines of their own,** by the role `reader`. Otherwise their views would have queued in the same tunnels as the sources' replies.

## The whole

One run, as written, at 821aa87d: 79 virtual machines with IFMA, 384 cores, for 17 minutes. Nine processes were profiled, two desks among them.
**It exits 3. It met 19 of its 20 limits, and missed the p99.** Every promise held, and all 101,663 messages and documents arrived.

| | measured | limit | the least that these machines could need |
| --- | --- | --- | --- |
| reply wait: median; p99; slowest | 0.98; **3.58**; 6.5 s | p99 2.3 | about 0.8 and 2.2 s with its six copies, and 0.39 and 0.66 with a whole stock ([how](where-the-time-goes.md#a-reply)) |
| the same, for the 45,700 replies outside the surge | 0.90; 2.08 s | | |
| the network's cores | 13.0 | 20 | about 2: see below |
| readers open at the start; furthest behind | 960,000; 0.53 s | 957,000; 1 | |
| the largest gateway; the median; the restarted one | 462; 389; 347 MiB | 512 | |
| the largest desk | 1,370 MiB | 2,048 | |
| an opening's p99 | 7.1 s | 8 | |

The least of cores is modelled: 35,000 packets a second at relays of 22 µs, 13,000 at gateways of 12, 410 replies of 0.4 ms, and six views to two million links of 12 µs.
The clocks differed by up to 0.085 s, which the waits include.

| a reply's phase, ms; 73,716 replies | median | p90 | p99 | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| at the editor, behind the session's last request | 1 | 115 | 1,449 | 66 | **1,590** |
| the desk and its commit | 53 | 267 | 1,148 | 119 | **993** |
| until the winning copy left | 0 | 276 | 785 | 76 | 300 |
| its three holds | 600 | 1,084 | 1,681 | 650 | 1,023 |
| links, ticks and queues | 178 | 265 | 370 | 182 | 233 |
| the source's save | 4 | 20 | 67 | 9 | 12 |

The one phase that all machines must finish is the opening. Its last reader was due at 400 s. Half of the readers' machines had all theirs open at 422 s, nine tenths at 427, and the last at 427, so it had no tail.

| machines, over the 180 s; % of their time | computing | kernel: sending, and the tunnels | waiting for the disk | stolen by the host: mean; worst machine | idle | Mbit/s out |
| --- | --- | --- | --- | --- | --- | --- |
| 12 desks | 11 | 16 | 2 | 16; 49 | 55 | 111 |
| 43 of relays and gateways | 4 | 15 | 0 | 12; 42 | 68 | 160 |
| 4 of sources | 15 | 17 | 3 | 14; 37 | 51 | 154 |
| 18 of readers | 7 | 10 | 0 | 11; 39 | 72 | 53 |
| 2 of editors, archives and authorities | 8 | 14 | 0 | 13; 24 | 65 | 140 |

Idle machines waited for packets, holds and the desks' beat. `cores` counts only our processes, and so not the tunnels.

| cores | relays | gateways | desks | sources | readers |
| --- | --- | --- | --- | --- | --- |
| opening 2,500 a second | 23 | 17 | 11 | 5 | 72 |
| a million at rest | 1.4 | 2.1 | 2.7 | 0.4 | 7 |
| with the talk | 2.4 | 2.5 to 4.4 | 4.7 | 5 | 5 to 9 |
| the worst five seconds after the relays failed | 3.7 | 12.9 | 5.0 | 6.7 | 39 |
| and of the surge | 4.6 | 5.9 | 10.5 | 9.5 | 29 |
| the mean of the 180 s | 2.9 | 4.3 | 5.6 | 5.3 | 14 |

So a million at rest cost 6 cores, and an opening costs the network 20 ms. **Openings are the real limit of a crowd:** visits of twenty minutes would add 17 cores. In the warm-up desks shed 167,000 packets and relays 33,000, and afterwards none.

## Why the slowest were slowest

Of the 3,045 replies that took over 2.3 s, 2,804 belong to the surge. 1% is 737.

| sent at | over 2.3 s | what happened then |
| --- | --- | --- |
| 131 to 135 s | 1,919 | A desk was killed at 133 s. Its shards were taken **1.2 to 1.3 s** later, where earlier runs took 0.3. The host was taking 53 to 64% of one survivor's machine, and every write waits for both survivors. |
| 137 to 140 s | 641 | In another cell, a desk whose machine had lost 40 to 50% throughout came back into use at 137 s. Writes waited for it until it was left out again at 142 s. That had happened four times before. |

That is a fault on top of slower machines, and the report names the host as the limit. The match is by time alone, since we fetched the judgements, which do not say a reply's cell.
**We do not know that steady machines would have met 2.3 s.** Nor did we trace the 1.2 s: by reading, it is the survivors' patience, which is three times the longest recent gap in the signs of life, and so grows on a starved machine ([quick-takeover](quick-takeover.md)). It was not run again, since nothing was mended.

**What stands in the way** is one cell's takeover, and its slow desks, and not the crowd. Neither grows with the readers, so `worst-minute` on one machine is the place to work on them.

**Wrong guesses.** That the fan-out, the gateways' memory or the cores would be what failed. That refills would follow the fault: forward packets stayed at 10,000 a second through it.
And that relays' fixed cost mattered: all 150 took 1.4 cores at rest. The gateways' is larger, at 16 thousandths of a core each.

## The lab's sources

A profile of 2,500 sources in a short `newsday` has no top to mend, and **they were not made faster.** Only their links' buffers shrank.

| | share |
| --- | --- |
| making blocks and envelopes, nearly all of it the curve and ciphers | 27% |
| system calls | 9% |
| the scheduler; the collector; allocating | 8%; 8%; 7% |
| the conversation's steps, half of that reading its JSON | 7% |
| sealing packets | 5% |
| the folder | 4% |

`WICK_LAB_SOURCE_CPUS` gives them processors of their own after the warm-up, and the report then tells their fullness from the nodes'. It was tried only on `smoke`, so it is off: a fixed half could starve either side of a surge.

One thread for each process would save the scheduler's share, but a surge would fill it. More garbage would save half of the collector's, in the lab alone. A commit's second sync tells a damaged last frame from a torn one, so it stays.
