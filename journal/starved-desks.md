# Desks that are short of CPU

**The problem.** A cell that had been starved for half a minute did not recover when the starving ended ([intake-costs](intake-costs.md#starved-desks)).
Its desks took each other for dead, each move of shards loaded the sessions again, and requests ran out of time after their work had been done.

`scenarios/starve OUT CPU 35` shows it. Three desks with 6,000 sessions share one CPU. For 30 s they run 4% of the time, and for 45 s more 35%, which is little over what they need when idle.
With no second stage, and a quiet machine, the old code recovered too, about as soon as the new. So the first comparison showed nothing.

## What kept it down

1. **Go has no priorities.** Every packet, timer and request readied a goroutine at once. A commit needs some twenty turns at a processor, and waited behind all of them at each.
2. **Readers held up etcd's one writer.** It takes its index's lock for each key. The readers that came during one key hold that lock from then on, while they queue for a processor, so each key can cost a round of the scheduler.
3. **Slowness was read as death.** A fence that stood still for 2 s lost its shards, whatever its judge's own commits took. A node that waited 0.4 s for a processor was sick, and one that waited 0.39 s reported no delay at all.
4. **Each cure added load.** After 5 s with no commit a node left the view, which wakes every source. After 30 s it dropped its shards. Every request that ran out of time wrote a line to the audit log.

The givings-up with no reason in the log came from a node that was only resting from an earlier trouble. It served while the others were sicker, and withdrew again when they were not. Rest now only prolongs a withdrawal.

## Letting work in

| option | why, or why not |
| --- | --- |
| at most 16 messages on their way to a shard | Tried before, with no gain. A request that waits for a commit costs nothing, and a healthy surge of `big-cell` would have about as many (reckoned). |
| a rate, from the time of commits | It cannot tell a slow disk from a busy processor. With a slow disk, more at once is the cure. |
| **a turnstile: a few pass, and it then goes to the back of the scheduler's queue** | Built. It has no threshold, and waits only if something else is ready to run. |

Passes, calls at both their ends, the loading of shards and hellos each have one, from 16 wide down to 1. The widths were chosen by argument, and not tuned.
A server accepts one connection in each round, and begins no handshake for a caller who has hung up.

A read now waits for the writes that are being applied. `BenchmarkCommitAmongReaders` commits 1,000 keys among 200 goroutines that read and compute: **520 ms before, and 60 after,** which is one beat.
That replaces the loader's pause of a millisecond, which had been the same cure for one reader.

## Judging others

A node is *behind* if it often waits 0.1 s for a processor, or takes a second to apply what is committed though it gets on. While either the judge or the silent node is behind, and that node is no sicker, its fence may stand still for 20 s.
It also gets four times as long as the judge's own commits take. A node that is behind, and still reaches a majority, keeps its tenure and its place in the view.
The roll call is unchanged, so a node that is dead, paused or cut off is replaced as before. **The price:** one that hangs while it is heard, and names no trouble, takes 20 s to replace in a busy cell.

## Runs

One run each, on a shared Xeon. The first two ran side by side, and the lab's sources were then short of CPU too.

| each with those above | replies a second, at 35% | the backlog after that | takeovers logged |
| --- | --- | --- | --- |
| before (97b33f47) | 19 | a ninth had arrived after 60 s | 8 |
| turnstiles, and patience (ff781624) | 42 | cleared in 50 s | over 14, mostly of one node's tenures that had never served |
| staying in the view and the tenure (777113b5) | 129 | cleared in 30 s | 2 |
| reads that give way, and a later store, with sealed messages (5930e864) | 84 | cleared in 40 s | 5 or more, of one desk that got a tenth as much CPU as the others |

## `big-cell`

**Its first wall was the door.** Half of the default 100,000 seats were free, and the rest were let in at 14 a second, for 25 bits each. The lab's sources then spent the machine on puzzles.

| option | why, or why not |
| --- | --- |
| have the lab set `admit` | The scenario leaves it to the node, as an operator would. |
| 140,000 seats, of which three quarters are free | Tried on the transcripts. A flood then got 87,000 of 100,000 seats for 68,000, on every machine of that size. |
| **up to 200,000 seats, by the same rule of cores and memory, and half still free** | Built. Nothing changes under ten cores, and 100,000 are free from 23. |

So on a large machine a flood now gets 100,000 sessions for nothing, where it got 50,000. `siege` has not been run there since.

**It still misses by far.** Two runs at full size, on 32 threads of an EPYC without IFMA. No promise was broken.

| commit, seed | undelivered, of about 250,000 | requests that failed | takeovers logged | cores: sources, relays, intake | a desk's MiB | the host kept it waiting, s |
| --- | --- | --- | --- | --- | --- | --- |
| 945905a9 with 00d2218f, 3201 | 193,740 | 229,500 | 23 | 17.3, 5.6, 4.8 | 3,215 | 168 |
| baabcd7b, 3202, sealed | 93,214 | 14,500 | 2 at most, for one death | 18.9, 6.3, 2.9 | 2,427 | 63 |

In both the machine was full from the warm-up on, and the sources ran 2 to 25 s late. The first run is what showed the readers' hold on etcd: a desk applied commits for 0.4 s in 10, with 8,500 beginnings waiting for one of 128 places.
Between the two, reads learned to give way, those places became 1,024, and the lab's own questions to a desk were held to 256 connections. These were not measured apart.

In the second, something waited for the disk for 50 to 70% of the time, and the desks called themselves overloaded on 0.9 cores each. 100,000 sources sync their folders on the desks' disk.
A fifth of `big-cell` on seven cores had a desk's wait of 5.4 s at p99 on a shared disk, and 1.0 s with every disk in memory. There the sources' lag of 4 s in the surge set the replies' p99 of 5 s.
So **these runs measure the lab's machine more than the cell.**

## On separate machines

That leaves a question which one machine cannot answer: does the cell carry 100,000 sessions through the surge and the death, when the sources have their own processors and disks?
We first took eleven: four for the sources, three for the hops, three desks of eight cores, and a small one for the editors. Such desks have 90,000 seats by default, so `admit` was set to 200,000.

**That was too few** (08634743, seed 3301, not judged). Each machine's traffic passes one thread of a tunnel. On the hops' machines that was full from 30,000 packets a second, and dropped a fifth of all.
Links timed out and were dialled again, and the gateways and sources spent themselves on handshakes and first aid. The hops need twelve small machines.

On 24 machines the tunnels kept up: twelve of four cores for the hops, and eight of five for the sources. All were EPYCs with IFMA. Every promise held, everything arrived, and both runs exit 3.
The desks were profiled for 10 s of the surge. The runs differ in their seeds too, and in the first it was the leader that died.

| | seed | p99 | worst 10 s | slowest | the collector's part of the surge | a survivor's MiB | the returning desk's |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 825bcc39, unmapping the spool while catching up | 3302 | **3.15** | **3.71** | 8.0 | 41% | 1,675 | **2,262** |
| 2c526a9f with that, and garbage of 55% of a large heap for 33% | 3303 | **2.47** | 2.79 | 6.9 | 29% | 1,975 | **2,556** |
| the limits | | 2.4 | 3.5 | 15 | | 2,048 | 2,048 |

Outside the surge the p99 is 1.8 to 2.2 s, and the network takes under 10 cores. In it each survivor takes five, of which loading the dead desk's sessions is 6%. More garbage would no longer fit, so the next step is to make less:
marshalling and unmarshalling etcd's entries are a fifth of it, and `stream`'s copies of pieces 6%.

The returning desk's peak is [etcd's mapping of its file](long-day.md#the-peak-is-etcds-file), since the spool had reached 1.7 and 1.9 GB. That is also close to its default cap. The desk is sent a whole copy, and used to have both mapped at once: 2,883 MiB with a spool of 1.5 GB.
We found no safe way to unmap while etcd opens a file. Why 600,000 keys take so much was not looked into; history that compaction has yet to reach is the suspect.
