# A daybook, and what else the intake can do without

**The problem.** The intake was to take half of its 2.1 cores in `newsday`, and to start in half its 3.1 s. [Small trims](intake-costs.md) had given 2 to 7%.

**The start now takes about 2 s. The CPU was not halved.** We had guessed that what is written was most of the cost. It is a quarter.

## Counting first

A quarter of `newsday`, while 40 sessions a second were still opening, made 880 commits a second, with 1,940 keys. Of those keys 830 were a session's state and 310 a chunk or its deletion.
Only the session's owner ever reads either, and most last for a second or two.

These are thousandths of a core, by `perf` with the kernel, over all three nodes. The run has half of `newsday`'s chat and surge among 3,000 sessions, 30 relays and 60 s, on five Xeon cores with IFMA. One run each.

| | 97b33f47 | 00d2218f |
| --- | --- | --- |
| etcd applying, flushing and compacting, and proofs | 121 | 87 |
| raft, its messages and its log | 107 | 76 |
| HTTP, from editors and between nodes | 122 | 73 |
| the scheduler and its monitor | 91 | 84 |
| the collector, and growing stacks | 68 | 44 |
| the mixer, and sealing replies | 105 | 88 |
| passes, steps, commits and reads | 112 | 102 |
| the desk and its catalogue | 45 | 36 |
| the shelf; the lab's own witness | 22; 23 | 19; 21 |
| in all | **867** | **680** |

No function has over 4%. Each piece of work takes about three times what it does in a benchmark.

## What must be written

| option | |
| --- | --- |
| No commit for a supply's receipt, under a standing lease | On paper, 5% of the intake. A snapshot would tell of discards that a successor does not know, and it would spend blocks whose keys are gone. |
| A short chunk inside the state | On paper, 2%. Each later save writes the chunk again, and a kilobyte costs half of what a key does. |
| Every change of a group in one value | On paper. Heads and pages are read and watched on all nodes, which would each need an index of them. |
| **Only states and small chunks in one value, posted to their keys every 20 s** | Built (ac19192d). Every commit is as durable as before, so no rule of the protocol changes. |
| **and states and boxes' links posted to a few sheets for each shard** | Built (7c6c691f). A session has four keys for seven. |
| its secrets on the sheets too | Not built. They would double the sheets, and their key shows other nodes that the session is there. |

An owner's notes carry an epoch, which rises with each owner and each posting. So an heir orders the pages of any tenures without their revisions, which a restore does not keep, and writes nothing before it serves.
A first draft had the heir copy the notes into a page of its own, and each tenure delete its own pages. A page of a shard that had been handed over then had nobody to say when it could go. Now the marks alone say so.
`model/daybook.pml` passes, and each of its nine planted bugs is caught.

**The price.** An heir first reads the last 20 s of all pages: about 0.1 s of parsing for ten shards of 100,000 sessions in a surge (`BenchmarkOpen`). A shard that has changed at all writes its sheets again, which we reckon at 0.4 MB a second for 40,000 sessions.
A damaged page or sheet can fail some 200 sessions in a salvage, where a damaged key failed one. So spools of under 10,000 keys have no sheets.

## Each change

Two quarter-size lines of 1,500 sessions ran side by side on the same five cores, one with the change and one without. One run each, good to about 2%. Fixed costs are half of such a line, and the host took processors away in several of the runs.

| | intake's cores without | with | |
| --- | --- | --- | --- |
| pipelines for calls, packets and blocks (1a504264) | 0.578 | 0.562 | |
| the daybook (ac19192d) | 0.533 | 0.535 | Its pages cost 100 writes a second at any size. At half size, applying fell from 78 to 53. |
| the leader gathers a beat's groups (346552d4) | 0.553 | 0.540 | At half size the log's syncs cost 11 for 20. |
| passes on goroutines that are kept (e6c5235a) | 0.578 | 0.567 | |
| a busy mixer reads once a beat, and sends at once (5f803642) | 0.475 | 0.453 | Mostly fuller lanes in the curve, which a full line had already. |
| huge pages for code and constants (4b2b1a32) | 0.531 | 0.501 | Relays and gateways gained 4% too. The constants cost every process 12 MiB, and were taken back. The code alone was not measured. |
| the sheets | | | Not measured alone. |

In the lab a packet's link delay now mostly passes while it waits in the socket. That flatters a source's wait by some 20 ms, and does not touch a reply's.

## At full size

One run each, in turn, with seed 3103, on a machine without IFMA. The later build also seals replies and has the other changes of the day, and it still held calls for the beat.

| | 085e5acd | efeade1a |
| --- | --- | --- |
| `newsday`: cores of the intake; of the network | 2.11; 5.77 | 1.88; 5.59 |
| a reply's median; 99th percentile, in seconds | 0.889; 1.92 | 0.951; **2.01** |
| `blackout`: a reply's 99th percentile; longest | | **7.85; 17.4** |

Those in bold miss their limits. That start read 203,000 keys in 0.67 s, and etcd took 1.21 s.
An heir now loads first the sessions that have chunks in its daybook, since a lost reply is repeated only from memory and loading all takes some seconds. That this caused the longest wait is a guess.

**What the beat costs a reply.** One line of 2,800 sessions, with 0.7 of the chat, changed its setting every 3 s:

| | mean from the editor to a spent block, ms | the intake's CPU |
| --- | --- | --- |
| as it is | 40 | 1 |
| a beat of 40 ms | 31 | 1.09 |
| the mixer reads at once | 40 | 1.02 |
| the leader does not gather | 41 | 1.02 |

## What failed

- **One thread for a calm node,** in place of two: 0.618 against 0.613. We did not check for how long it stayed at one.
- **Reading editors' connections only just before a beat** (d46bde15): 0.649 against 0.652, with about three requests a beat at each desk. We had guessed that doing like work together would keep the cache warm.
- **Holding calls until 10 ms before the beat** (1a504264), for the same reason. It cost 3 ms in small runs. At full size the desk's median wait went from 50 to 73 ms, with other changes beside it. Calls leave at once again (f1a16850).

## The start

On a made-up spool of 470,000 records, reading took 0.6 s, etcd's two passes through its log 0.4 and its index 1.6. Nothing but fewer records shortens the last, which is why the sheets were built.

The gateways' half of `blackout` was only profiled. In the 2.3 s after they returned, with 6,000 sessions on five cores, TLS handshakes were half of the machine, and two thirds of that was ML-KEM, X25519 and Ed25519.
Nothing else had over 5%, so it stays as [it was left](coming-back.md#first-links-after-every-gateway-has-restarted).
