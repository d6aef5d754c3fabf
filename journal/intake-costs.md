# What the intake spends above the store

**The problem.** `newsday`'s intake took a tenth more cores after [permanent names](permanent-names.md), and 18 times what its packets cost. It was to take half.
`big-cell` needs 50,000 sessions on a survivor in 2 GiB, and their blocks alone were 800 MB.

**Half was not reached.** The CPU fell by 2 to 7%, which is about the noise and still above 085e5acd's. The live heap is a third smaller.

Runs are `newsday` at a quarter: 10,000 sessions, 30 relays, 60 s with the relays' fault and the surge, on seven Xeon cores with IFMA. Each was made once, with one seed, and is good to about 5%.
At a twenty-fifth of the size the three nodes still take 0.35 cores, so some 0.27 are fixed. The drain was cut to 6 s, and the 60 messages that this left count as never, so the p99s are too high alike.

## What things cost

Counted at the owner, with 1,600 sessions. Every key is written on all three nodes, for 25 µs of etcd's one thread on each.

| | commits | keys written | bytes | packets in, out | calls between nodes |
| --- | --- | --- | --- | --- | --- |
| an opening | 7.7, and a swap | 17.7 | 3,100 | 4 hellos and 8.7 others; 21 | a read by a majority |
| a reply | 1, and 0.45 for acknowledgements | 6.6 | 2,500 | 5.6 out | 0.75 |
| a source's message | 1 | 3.1 | 1,400 | | |
| a supply's receipt | 1 | 1 | 110, and its blocks on three shelves | | in batches |
| a probe that is ignored | 0 | 0 | 0 | 1; 0 | in batches |

Commits of nothing but the session's state, mostly for supplies, are half of all. Syncs go by the beat, and not by the commit.
An opening needs three commits, eight keys and one encapsulation, which with its packets would be about 2 ms (reckoned). It took 6, without the nodes' fixed cost, and now takes 5.

| share of 43 s of samples, before | |
| --- | --- |
| etcd: raft and its log 10%, applying 10, proofs 5, reads and flushes 3 | 28% |
| the collector 7, the scheduler 6, growing stacks 4 | 17% |
| the mixer, its links, and sealing replies | 17% |
| HTTP, from editors and between nodes | 11% |
| sessions' passes and commits | 10% |
| the desk's handler 3, the newsroom's steps 2, the catalogue 2 | 6% |
| the lab's own witness; the shelf | 3% each |

The profiler beats against the mixer's tick, which got from 2 to 15% in like runs. The new model's one visible cost was a read of the box's link for each call, at 1.4%.
085e5acd's profile came out empty, so the rest of its tenth is not explained.

## Each change

| each with those above | intake's cores | collector, s | live heap of all three, MB | allocated, GB | largest node, MiB | reply p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 085e5acd | 0.73 | | | | 384 | 2.07 |
| before | 0.80 | 3.2 | 447 | 14.5 | 398 | 2.06 |
| blocks on the shelf alone; one encapsulation (4d64688b) | 0.81 | 5.2 | 273 | 13.6 | 281 | 1.99 |
| fewer copies, and more garbage between collections (1adeb617) | 0.74 | 1.7 | 315 | 10.6 | 434 | 1.99 |
| a pipeline for calls (f41f5334), **taken back** | 0.71 | 1.5 | | | 437 | 2.26 |
| as shipped (89d8d4d2), with a drain of 15 s | 0.78 | | | | 347 | 1.88 |

The third row also has the store's rarer proofs, and the pipeline's the hops' quicker ciphers.

- **Parking blocks.** The owner had each block twice: on its heap, and in the kernel's cache of its shelf. It now keeps 24 bytes, and reads the block when it spends it, for 0.7% of the CPU.
  By itself that made the collector run more often, since garbage was allowed in proportion to the heap. Parking only quiet sessions was dropped on paper: failing relays wake them all, so the peak would have stayed.
  At first every block was parked. When the check put all three shelves back under running nodes (seed 80001), two sessions had no block to ask for more on, and stood still for a minute. The six newest now stay in memory.
- **One encapsulation.** Every copy of a hello that came before its session was made was tested by a whole encapsulation, and opening did another. Hellos went from 1.45 ms an opening to 0.9 and 1.2.
- **Garbage** was let grow to three times the live heap, within the same 1 GiB, which is most of the fourth row's gain. Twice is shipped, since `soak` allows a node only 1,024 MiB in all.
- **Fewer copies.** A supplied block was copied eleven times. Four of those buffers are now used again.
- **The link** is remembered, which took a read from each call. The catalogue makes three changes to its trees for a head in place of seven, which did not show.
- **Stacks** of requests and jobs grow once, at their start. With passes too, growing fell from 1.6 s to 0.7, but `BenchmarkSubmit` stayed at 1,220 to 1,240 µs. Passes were left out again, since thousands may wait at once.
- **The pipeline** put calls in frames on one request. A call took 48 µs for 103, and `BenchmarkSubmit` 1,130 for 1,240. That is 2.5% of the profile for 300 lines, as [an earlier trial](editors-calls.md) had found, which we read too late.

## Starved desks

A full-size run on a starved host never recovered. To find out why, 6,000 sessions had six times the editors' chat. The three desks shared one core, and for 30 s ran 4% of the time.
Each pair ran side by side, at a load of 70 to 180 on 32 cores, so compare only within one.

| | requests that failed | takeovers | desk's wait, p50 |
| --- | --- | --- | --- |
| as it was | over 5,000 | 8 | 41 s |
| with at most 16 messages on their way to a shard (05558d92) | over 6,000 | 10 | never |
| the lab's editors dial 16 connections at a time, and poll less | 237 | 1 | 15 s |
| both | 342 | 0 | 15 s |

We had guessed that the desks spent their time on requests that were given up. **They spent 28 to 30% on TLS handshakes.** A connection takes 32 requests, and Go's client dials another for each request that finds all full, and gives it up after 2 s.
So the bound was taken back. Any script with thousands of requests at once can do the same: the desk does not ration handshakes.

**That is not the whole cure.** In those pairs only 3,700 sessions had opened in time. With all 6,000, and the third row's program, the cell had not recovered 65 s after the starving ended: 18,000 requests failed, and no promise broke.
Handshakes were down to 11%. The desks, still on their one core, took each other for dead twelve times, and seven times gave up their shards with no reason in the log. Each move loads the sessions again,
and each failed request tries to write its outcome to the audit log. The bound was not tried on that run. [Starved desks](starved-desks.md) has the cure.

## The desk, small and large

One run each, on two busy cores.

| | small | large |
| --- | --- | --- |
| a page of the inbox; one conversation, and 100,000 (`smoke --day`) | 1 ms | 9 ms, and 161 at most |
| a search's first page, likewise | 33 ms | 84, 559 and 1,532 ms |
| `wick cluster backup` and `restore` of those 100,000, in 84 MB | | 2.0 s each |
| copying 5,000 segments between folders, and checking them again (`BenchmarkBackUp`) | | 2.1 s; 0.3 |
| a conversation's page or its JSON; 10 messages, and 20,000 | 0.1 s | 0.1 s |
| its export | 0.1 s | **3.9 s, now 1.2** |
| a search of it, before it has a sketch | 33 ms | **1.3 s, now 0.34** |

The last three had an archive that takes 30 ms to answer. Segments were fetched one at a time. A reader now fetches as many ahead as it has read, up to eight.

## What is left

No part is above a tenth. These are reckoned, and not built:

- A short chunk inside the session's state would save a fifth of the keys, and 4% of the CPU, for a new format.
- An opening's confirmation and its welcome go 150 ms apart, each on five or six blocks. One flight could carry both.
- The rest is the price of a key in etcd, and of waking with a cold cache.
