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
