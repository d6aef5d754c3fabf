# Where the time goes

`newsday` at full size, on one virtual machine of 32 threads and one disk, before the archive's log. It is one run, of the code at 163ed53c with the lab's new
measurements and nothing else (`reply_phases_s`, `threads` and `strain` in its report). Nothing was undelivered. It missed the limit of 1.95 s.

## A reply

Milliseconds, over 73,787 replies. Each phase follows the packet that completed the reply. Only the last two columns add up.

| phase | least | median | p90 | p99 | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- | --- |
| at the editor, behind the session's last request | 0 | 0 | 47 | 267 | 17 | 89 |
| the desk and its commit | about 2 | 46 | 170 | 350 | 65 | 124 |
| until the winning copy left | 0 | 0 | 294 | 775 | 79 | 381 |
| its three holds | see below | 610 | 1,107 | 1,648 | 660 | 1,629 |
| links, ticks and queues | 150 | 173 | 232 | 286 | 174 | 186 |
| the source's save | about 1 | 2 | 37 | 81 | 9 | 20 |
| **the whole** | **390; 660 at p99** | **960** | | **2,090** | 1,004 | 2,429 |

**How the least is counted.** A copy takes three exponential holds of 450 ms and five links of 30 ms, and is lost with a chance of 0.344. The first of *k* that leave at once is then in closed form.
A whole stock of 64 on one message gives the table's figures, which no source could supply. The run's 5.64 copies give 0.80 s and 2.28 s. It beats that p99 because a packet also carries the messages before it.
A commit needs two syncs side by side and a round trip, and a save two in a row; a write took 0.3 ms and a flush 0.2 on the idle disk. The desk's median is its beat of 60 ms ([one-beat](one-beat.md)).

So the machines are 11% of a mean reply, and of the slowest 1%. The rest is holds and loss, which only more copies shorten.

## The machines

Cores, as means over the 180 s. "Kernel" is sending, receiving and files together; the kernel does not part them. "Runnable" is threads that waited for a core.

| role | processes | computing | kernel | runnable | cores in the surge | otherwise waits for |
| --- | --- | --- | --- | --- | --- | --- |
| relays | 150 | 2.18 | 0.70 | 1.54 | about 4.7, in other runs | holds to end |
| gateways | 12 | 0.38 | 0.40 | 0.40 | | packets |
| authorities | 3 | 0.10 | 0.03 | 0.08 | | probes |
| desks | 3 | 1.64 | 0.77 | 1.75 | 5 to 7 | the beat, and in the surge the disk's queue |
| the lab's sources | 16 | 4.65 | 1.50 | 6.40 | 10 to 12 | slots, and likewise |
| the lab's editors | 1 | 0.31 | 0.12 | 0.50 | | the desks |

The machine was 35 to 40% busy when calm, and 81% in the surge. The disk had work for about a third of the time, and 59% in the worst three seconds. A reply needs no phase that all machines must finish, so there is no tail of machines.

## Why the slowest were slowest

Two thirds of their wait is holds: their quick copies were lost, and a slow one won. A sixth is waiting for a later copy. Those set a p99 near 1.85 s, where quiet runs have been ([runs](runs.md)).
What takes it past 1.95 is the surge, which has a third of all replies. The desks' median went from 45 ms to between 190 and 370 for seven seconds.

## Bug 1990: the desks queue behind the sources' syncs

The desks' p99 had been [two to three times that of 5bf3af76](full-size-level-7.md), and we looked for the commit. **We found none: b1e75ac9, whose one run had been good, is as bad.**
One surge gives one figure, which varies fivefold. So these runs have a surge every 20 s, and switches that take turns within a run.
The figure is the desks' wait in ms at p97.3 of each surge, which is about the p99 of a `newsday`. "Host" is how long the machine waited for its host, in seconds.

| | each surge | host |
| --- | --- | --- |
| b1e75ac9 | 2,265, 1,108, 1,208, 851, 775, 1,365 | 213 |
| the present code | 1,022, 1,211, 596 | 87 |
| without the rule for a thinned stock, and the watermarks' reads | 1,164, 552, 572 | the same run |
| no huge pages gathered | 1,746, 1,666, 734 | 68 |
| and eight threads always | 969, 1,559, 1,011 | the same run |
| no huge pages, again | 834, 2,668 | 38 |
| and eight cores of the desks' own | 2,316, 448 | the same run |
| **no huge pages, and the sources' folders in memory** | **164, 173** | 51 |
| and eight cores of the desks' own | 202, 231 | the same run |

We sampled the kernel's stacks of the desks' sleeping threads in the surge. With the sources on the same disk, 1.3 threads were syncing etcd's log and 1.1 its database, **asleep in `wbt_wait`,** Linux's throttle on writeback.
About 50 threads of the sources were in the same queue. With their folders in memory it was 0.01. etcd applies nothing while its database is flushed, so a group took up to a second and not 50 ms.

The disk is idle half of that time. The throttle has some 16 places, and our reading is that it hands each to a sleeper who must then wait for a core. Every surge stopped at 12,000 to 13,800 writes a second.
The surge's 2,600 saves a second need about 10,500, so a host that is a little slower tips it over. That fits the good and the bad runs of one commit. 5bf3af76 was not run this way.

In the field no source shares a desk's disk. But a desk is as slow beside any neighbour that syncs so much.

## What was tried

| | result | |
| --- | --- | --- |
| No huge pages gathered while a node serves | Sweeps had taken 1.8 to 4.4 s in a surge. The desks' longest stall fell from 29 to 159 ms to 13 to 60. No change in their wait or cores could be told from noise. | kept |
| Room ahead in a source's log, and `fdatasync`, to halve its writes (c1ce4ea0) | 3,809, 1,963, 981 against 3,224, 2,105, 1,654, in turn on a slow host. The writes fell by only 3%: this ext4 has no journal, and writes the inode at every sync. | taken out |
| More threads for a large heap (e42d5dee) | None can be added during a collection, which took up to 0.8 s as a surge began. 3,809, 1,963, 981 against 4,848, 2,389, 1,900, in turn, for 8% more of the desks' cores when calm. | taken out: `cores.network` has no room |
| Only two or four saves at once in a process of sources, so that they queue outside the kernel (the commit "Try few saves at once") | Desks: 1,278, 920 without; 777, 307 with two; 656, 2,992 with four. But replies: 2,547, 2,115; 5,335, 1,723; 5,334, 4,205. | taken out |

With the first three, on that slow host, `newsday` had a p99 of **2.41 s,** a desks' p99 of 0.90 and 7.6 cores, and missed three limits.

## With the sources off the desks' disk

`newsday` with the sources' folders in memory, once each, in turn on one machine. That is **not the scenario as written,** since a source's save then costs next to nothing.

| | exit | reply p99 | desks' p50, p99 | desks' cores | network's | host |
| --- | --- | --- | --- | --- | --- | --- |
| with the archive's log (681e02be) | 0 | 1.90 | 0.048, 0.116 | 2.60 | 6.27 | 52 |
| before it (bad3490f, and no huge pages) | 0 | 1.93 | 0.049, 0.119 | 2.56 | 6.35 | 20 |

So one pair shows no cost of the log in waiting, and 2% of the desks' cores, which is within the noise. The desks' p99 stayed at 0.13 s or less in every second of the first run's surge.
Its slowest 1% were 1,647 ms of holds, 419 of waiting for a later copy, 174 of links, 43 of the desk, 3 of the editor and 8 of the source.

**What stands in the way.** As written, on one disk, the throttle's queue. A desk might escape it by writing directly, or by applying while its database is flushed; etcd does neither.
A source might halve its share with one sync for a commit, if it wrote the frame twice in place of the mark. Neither was built. Past that, only copies are left, and the desk's beat of 60 ms.

## As written, with the archive's log

`newsday` again, at ccd84ccb: one run, on 32 threads and one disk. The machine waited 29 s for its host. Nothing was undelivered, and **it missed the limit of 1.95 s again,** and no other.

| phase, ms | median | p90 | p99 | mean | mean of the slowest 1% |
| --- | --- | --- | --- | --- | --- |
| at the editor, behind the session's last request | 1 | 42 | 285 | 17 | 98 |
| the desk and its commit | 46 | 164 | 388 | 66 | 152 |
| until the winning copy left | 0 | 293 | 769 | 79 | 446 |
| its three holds | 612 | 1,106 | 1,658 | 661 | 1,611 |
| links, ticks and queues | 177 | 236 | 291 | 177 | 189 |
| the source's save | 2 | 38 | 88 | 10 | 23 |
| **the whole** | **961** | | **2,115** | 1,010 | 2,519 |

| role, in cores | computing | kernel | runnable |
| --- | --- | --- | --- |
| relays | 2.36 | 0.66 | 1.49 |
| gateways | 0.50 | 0.32 | 0.39 |
| authorities | 0.11 | 0.03 | 0.08 |
| desks | 1.84 | 0.59 | 1.62 |
| the lab's sources | 4.88 | 1.39 | 6.46 |
| the lab's editors | 0.29 | 0.13 | 0.53 |

No phase's mean is more than 3 ms from the first table's, and the desks took 2.43 cores against 2.41. So this run shows no cost of the log either, though it is one run against one, on different machines.
The report names neither the host nor the lab as the limit: at worst the machine was 81% busy, and the disk 60%. But that verdict does not look at the disk's queue. The desks' p99 was 0.63 s, as in bug 1990.

Two scenarios with faults ran on the same machine ([their figures](full-size-level-7.md#with-the-archives-log)). Their slowest 1% mostly waited for a later copy to leave:

| mean of the slowest 1%, ms | editor | desk | until the winning copy left | holds | links | source | host, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `site-lost` | 97 | 218 | 4,378 | 1,137 | 186 | 48 | 81 |
| `no-quorum` | 2 | 41 | 24,004 | 517 | 74 | 1 | 1 |

## With the database synced in the background

**The desks' CPU has no top to mend.** One profile of all three, at 650 replies a second among 1,500 sessions, on six busy cores. The rows overlap.

| | share of 40 s |
| --- | --- |
| system calls | 16% |
| sessions' passes and saves | 14% |
| editors' requests, at the desk that takes them | 12% |
| allocating; collecting | 11%; 5% |
| etcd's applying; its streams; its log; its database's commits | 7%; 6%; 2%; 2% |
| the scheduler | 8% |
| reading a conversation's open page again, for each reply | 3% |
| the archive's log | 2% |
| the disks' sums; **of that, encoding each record again** | 1.8%; **0.6%** |

So nothing was changed for it, and 0.75 ms a reply is not met. That still takes requests that go straight to the owner, and followers that only keep a log. Neither was built.

**etcd's snapshot is now saved in the background** (`replica/snapshots.go`). It comes every 2,000 entries, on all desks together, and applying waited for its checkpoint. With database syncs of 300 ms, in virtual time, writes waited 500 ms, and now under the test's 200.
**On a real disk no gain could be told from the host's noise.** These runs have three of `newsday`'s surges among 10,000 sessions, on 32 threads and one disk, in turn. Their drain of 6 s left some 230 items under way.

| | desks' p99, s | replies' p99 | host, s |
| --- | --- | --- | --- |
| before | 0.180, 0.128, 0.759 | 1.92, 1.89, 2.18 | 61, 2, 155 |
| after | 0.127, 0.124, **12.7** | 1.89, 1.90, **over the drain** | 37, 4, 747 |
| after, with log files of 64 MB; not kept | 0.131 | 1.88 | 92 |

In the worst run the host took up to half of the machine. In the two with a quiet host, no save of the log took over 50 ms.

`newsday` itself, once, after: **a p99 of 2.02 s, so it still misses 1.95,** and no other limit. The desks' p99 was 0.38 s, their slowest 0.71, and the host's wait 192 s. Each desk printed what took over 50 ms:

| all three desks | times | over 200 ms | longest, s |
| --- | --- | --- | --- |
| a save of the log | 255 | 28 | 0.65 |
| one that began a new file | 20 | 1 | 0.22 |
| writing a commit's pages | 1 | 0 | 0.07 |
| a checkpoint, for which a cell's commits no longer wait | 183 | 46 | **8.2** |

A snapshot would have waited for such a checkpoint, which is why the change was kept. **What is left is the log's own sync,** probably in the same queue as before, and a commit waits for the slowest of three.
Writing the log directly might pass that queue. It was not tried.

## Wrong guesses

- **That etcd's snapshot was the tail.** With it, three stalls of at most 130 ms showed, in the worst of three runs.
- **That one of the day's changes had done it.** Four good runs and four bad ones, sorted by commit, looked like proof.
- **That it was the huge pages.** The first run without them had a desks' p99 of 0.25 s, between runs of 0.58 and 1.27. It had only had a quicker host.
- **That a disk which is half idle is not the limit.**
