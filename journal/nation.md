# Eight cells on real machines

`nation` is 320,000 sessions on eight cells, with an intake node and a gateway killed in a surge of 192,000 replies. Two cells had run once, and missed. The cause was in one cell, and is in [rush](rush.md).
Each run below was made once, on virtual machines that talk through tunnels. Every promise held in all of them, and everything arrived.

| cells | commit, seed | machines for relays and gateways | reply p99 | desk's p99 | cores: relays, gateways, intake | exit |
| --- | --- | --- | --- | --- | --- | --- |
| 2 | d118012, 721 | 6 of 8 cores | 1.86 s | 0.29 s | 3.2, 1.3, 5.7 | 0 |
| 8 | aca1148, 722 | 16 of 8 cores | **6.91 s** | 0.16 s | 10.5, 5.8, 27.5 | 3 |
| 8 | 6212a30, 723 | 54 of 3 cores | 2.17 s | 0.30 s | 10.3, 5.5, 26.5 | 3: cores alone |
| 4 | 6212a30, 726 | 27 of 3 cores | 2.15 s | 0.40 s | 6.0, 2.5, 12.8 | 0 |

## A wrong guess: that idle cores mean a machine has room

With two cells the network's machines were half idle, so for eight we gave them a third fewer for each cell. They were still only half busy, and p99 was 6.9 s. The authorities' log showed why. Seven nodes went absent
within two seconds, and they were all on one machine. Then two other machines' nodes did the same. By our arithmetic each machine was passing 1.6 Gbit/s each way in the surge, through a tunnel.
Each eviction killed blocks, whose replacements added to the load. It lasted until the surge was over, and ended by itself.

With more and smaller machines it did not happen. So **size relays' and gateways' machines by their links:** at `nation`'s peak the network as a whole passes about 25 Gbit/s.

## The cores

The limit is 40 and eight cells took 42.5. They grow in step with the cells, at 5.3 each. Two things are larger than the design had reckoned.

- **The intake takes 3.3 cores a cell,** where one cell alone took 2.6 and `newsday` once took 2.1. With nobody writing, the 24 nodes still took about 11 cores, for cover packets, probes and heartbeats.
  In a profile of one cell the largest part is the collector, at 17%, and two thirds of the objects that it marks are etcd's index. More room for garbage would pass the 1.5 GiB.
- **Gateways take 3 cores, but 15 to 18 for some seconds at a time.** The peaks fall where the view changes, and each change goes to 640,000 links. They are about half of the gateways' total, or the whole of the miss. We have not profiled them.

Not tried: sending a source each view on one of its two links, and only its digest on the other.

## Also seen

- Some packets were dropped for overload, 6,468 and 19,113 of 16 and 8 million, in the last two rows. We have not looked where.
- With eight cells the largest gateway reached 1.3 to 1.4 GiB, and with four 352 MiB. It may be the one that was restarted, taking its sources back. That too is not explained.
- `million` has not been run. It would take about 1,700 cores of such machines.

## Again, with blocks and history out of etcd

One run (85a303a, seed 2821) on 412 cores: 20 machines for sources, 24 for the intake and 52 for the rest, with their clocks set together first. **It exits 3.** Every promise held and everything arrived.

| | measured | limit | 6dc7c98, on another day's machines |
| --- | --- | --- | --- |
| reply p99 | **4.29 s** | 2.3 | 2.49 |
| `queue_s` | **0.106** | 0.09 | |
| cores: relays, gateways, intake | 12.1, 5.1, 22.5: **39.9** | 30 | 9.5, 4.8, 24.2: 38.7 |
| the sources' cores | 53 | | 44 |
| the largest gateway | 376 MiB | 512 | 1,194 |
| the largest intake node | 1,267 MiB | 1,536 | 3,397 |

**The machines differed by a factor of three.** For the same work, 23 intake nodes took 0.7 to 1.2 cores, and one took 0.36. A few gateways and relays were as much cheaper than the rest. So this run cannot say what the code gained,
and the two columns should not be compared. We had expected about 30, from 2.5 cores for one cell on machines started half an hour earlier.

**The slowest replies waited for commits,** up to 11 s, while every stock was being renewed after the relays failed. Nothing was taken over then. One cell's nodes wrote half as much as the others' in those seconds, and worked off
the surge five seconds later than the rest, so we take it for that one. A cell whose processors are short has no way yet to put conversations before refills: see below.

`million` was not run, since `nation` is to pass first.

## A power cut in the surge

`worst-minute` on ten machines (1024529, seeds 2811 to 2813). In place of its two kills, the power was cut to a machine that had an intake node and a gateway.

| cut at | reply p99 | the desk's p99 | slowest | exit, at a limit of 2.6 s |
| --- | --- | --- | --- | --- |
| 133 s | 2.28 s | 0.9 s | 8.9 s | 0 |
| 135 s | 2.48 s | 1.2 s | 6.6 s | 0 |
| 136 s | **3.95 s** | 2.9 s | 10.3 s | 3 |

All three were meant for 133 s. The shards were taken within 0.3 s. In the third, the two survivors then used 2.3 to 2.9 of their four cores, beside the tunnels, and a commit took up to 1.5 s.

That is the same shortage. Sources already make a quiet session's refill patient, but a node does its loading, folding, compacting and answering of supplies whatever its commits take. We added no rule for that without a
run to show what it earns. The way to try is `worst-minute` with each intake node held to three cores.
