# What a backlog costs behind the request

**The problem.** A reply cost the desks 1.4 ms against a floor of 0.4 ([desk-cost](desk-cost.md)). This is the intake's half: steps, passes, commits and the store. [Sharing requests](sharing-requests.md) is the editor's.

**No part is above a fifth, and no function above 4%.** So these are seven small changes, and the floor is not reached.

## Where it went

An AMD EPYC with IFMA, in a virtual machine. Each column is one run. Half of `peak` is 20,000 sessions on desks of one core, by `perf`. The small flood is 36,000 replies on desks of half a core, by Go's profiler, at 558a14e7.

| share of the desks' CPU, % | small flood, before | half of `peak`, calm, before | calm, after | its surge, after |
| --- | --- | --- | --- | --- |
| passes, with the handler | 17.5 | 13.3 | 13.8 | 17 to 20 |
| the mixer and its links | 5.8 | 10.3 | 11.6 | 9 to 10 |
| etcd applying and compacting | 5.6 | 5.9 | 6.0 | 8 to 9 |
| raft's streams | 2.2 | 9.0 | 5.6 | 2.5 to 3.6 |
| raft's loop and its log | 2.1 | 3.6 | 3.9 | 2.1 |
| the scheduler and its monitor | 1.9 | 11.3 | 12.9 | 4 to 5 |
| the collector's own threads | 6.2 | 5.0 | 4.1 | 7 |
| cores, of all three | | **0.90** | **0.72** | |

"Before" in the calm column already had huge pages on two desks of three. "After" has the first four changes below, `Handled`, and the first of the editor's half. The surge is the two desks that stayed up.

## Each change

Three lines of 1,000 sessions ran side by side on six processors, with 13,500 replies in 30 s. Each lacks one change. One run each, on a machine that was full at times.
The sources' cores should be the same in all three, so they show the noise.

| | the desks' cores | the sources' |
| --- | --- | --- |
| all | **0.771** | 0.492 |
| without huge pages | 0.835 | 0.510 |
| without readers on the beat | 0.804 | 0.521 |
| all, in a second round | **0.780** | 0.530 |
| without `Handled`, which was then taken back | 0.781 | 0.522 |
| without reused memory and parts written in place | 0.792 | 0.518 |

So huge pages gave 4 to 8%, and the readers 0 to 4%. The others are within the noise, and their figures below are from profiles.

- **Huge pages for the heap.** They were once [gathered](huge-pages.md) after the fact, which stalled a serving desk. Now the first GiB of the heap is mapped and advised at the start, and left untouched. A desk had 14,000 page faults for 205,000, and the same memory.
  A machine that gives huge pages to all behaved so already. The price is that a desk shrinks less after a peak, which was not measured. On this host a fresh huge page took 5 ms to clear, which was 3% of the surge.
- **Readers wait together.** A quiet cell made 75 linearizable reads a second, at five or six of raft's messages each: 3,900 of its 7,200 messages in 10 s. From 24 a second, a node's callers of `AsOfNow` share one read on each beat. That adds up to 60 ms to an editor's page.
- **A coded symbol** is one row of the Cauchy matrix. The library inverted a matrix for each, and replies that have queued are always coded. `BenchmarkCodedSymbol` went from 10 µs and 29 KB to 0.3 µs and none, and for a document from 72 µs to 6. That was 5% of a flood's garbage. Sources gain too.
- **Drafts and full packets reuse their memory,** which was 4% of that garbage.
- **A log part is written in place.** Its buffer was lost at each collection, and grew again to 4 MiB: 3.5% of the leader in the surge. A shelf's answer to a returning desk likewise took 1.7% of a survivor.
- **Taken back: a shard was posted as it was handed over.** Its heir had read the last 20 s of every node's pages, for each of twenty shards. That was 1.4% of all three desks in a small flood, and grew with the flood. But those pages also tell the heir which sessions have replies on their way, and a test failed without them. It now reads one node's.
- **A takeover reads only the dead desk's pages,** if the shard was posted since that desk got it, and does not wait for etcd between them. Side by side in a small flood, the two heirs took 39 and 85 ms, for 222 and 316.

## Wrong guesses

- **That repairs are wasted under overload.** `peak` on one core spent 2.27 blocks a message, and on three cores 3.36. A pass takes the packets that wait before it looks at its timers.
- **That loading a dead desk's sessions is large.** It was about 3% of a survivor's surge, and half a second for 3,300 sessions.
- **That the handler's needless calls were worth sparing.** After a reply's step it runs twice more, for the step's records and for the sending of its bytes. With `intake.Handled` (47063c79) a step could say that it had run all the rules. The handler's share fell by a fifth, which is under 1% of a desk, so it was taken back.
- **That huge pages gave a fifth.** The desk that lacked them was the leader. In the work that all desks share they gave 6%.

## What stands in the way

| in the surge, of a survivor | |
| --- | --- |
| Bytes through the store, reckoned at a quarter | Each desk copies a group about eight times, in etcd. A reply's text is in it twice, as its page and as its stream's chunk. |
| The collector: 15% while the desk is full | A collection took 0.3 s, every 2 s. Half of the garbage is etcd's. |
| Whole passes through the spool: 7% | A compaction and its sum each read all of it, and so does the proof for a returning desk. They were left, since they are the checks against a bad disk. |
| The lab's own witness, and its finding of conversations: 5% | |
| MD5 for the buckets: 1.5 to 2% of the leader | Some stores ask for it. |

Not built, each for 1% or less: swaps in the beat's own round, one sealing for both archives, Adiantum without allocation, and all timers on one beat.
A follower's read could skip the heartbeats, since it and the leader are a majority of three. That changes raft's argument, for about 3% of a calm line.
