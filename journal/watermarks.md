# A restarted cell keeps its blocks

## The problem

[Disks that are all put back](bugs/bug-216-old-copies-of-a-session.md#disks-that-are-all-put-back) look like a restart, so 0c62ea1b had a wholly restarted cell drop every block.
All its sources then refill at once, and `blackout`'s p99 went from 9 s to between 33 and 40.

A power cut and a copy from a moment before leave the same bytes on the desks. So only someone outside can tell them apart, and only if it has heard of every reply before that reply could do anything.

## Who can be the witness

| | |
| --- | --- |
| the machine's memory, in a folder under `/run` | Tried as a patch, and it passed `small-blackout`. It is gone after a power cut or one reboot, and can be put back with a virtual machine. |
| the authorities, by a revision in each heartbeat | On paper. It misses the last half second, and all that a cell spends while it is cut off from them. The model's `BUG_WATERMARK_LAGS` is this design, and spends a block twice. |
| the authorities, asked before each reply | On paper. It is exact, but adds a round trip to every reply, and no reply leaves without a majority. |
| a lease: spend only so many blocks of a session beyond what the authorities have heard, and discard that many at a start | On paper. Bursts and downloads would wait for heartbeats, and a cell that hears no majority would stop, or break its lease unseen. |
| the relays' replay tags alone | On paper. No block would open twice, but it would be sent twice, and a quiet source would not learn that old disks lack its session. |
| **each block's own first relay** | Built (9158cfe3). |

The first relay is the one party that must hear of a reply anyway, so telling it costs no wait. And its memory lasts just as long as it is needed: when it restarts, the blocks that begin there die.
It needs no disk, no majority and no agreement. [sessions.md](../docs/sessions.md#a-restart-of-the-whole-cell) has the rules, and says exactly what is promised.

## The model, first

`model/watermark.pml` has two relays with a block each, three restarts, and two copies of the disks that are taken at any moment and put back in any order. It passes, in 1.4 million states, and also shows that power cuts alone cost no block.
With three blocks and both relays failing it passed too, in 11 million. Seven planted bugs each spend a block twice. Two of them were first drafts of the design:

- **A revision names no history.** A spool that has gone back gives the same numbers to other commits, and a later copy of the first history then passes. So a watermark names its tenure. The fence would have done as the count, but it is deleted when its tenure ends.
- **A relay that keeps only a node's last watermark forgets the evidence.** The cell drops its shelves, sends new watermarks, and restarts: the old bequests are still in the spool, and an old shelf would serve them.
  To record the verdict in the spool would need all nodes to agree on it. A relay instead keeps every tenure's until its blocks have expired. The price is that a cell drops its blocks at each restart for three key lifetimes after a restore.

That second bug was at first not caught, since the model had no other session to send the new watermark.

## Telling the sources

A flag in the report would have been a new version of the views, for which authorities must sign twice. A new era would have failed sessions that were closing. The shelf's name instead takes the place of part of the contact's nonce,
which earlier programs pass over. An earlier source refills as before, and an earlier cell gives no name, so its sources do too. A name, unlike a flag, is also right for a source that missed a view.

A node keeps out of the view until its shelf is open, so that its keys and its name come together. The witness takes 0.09 to 0.15 s of a start, at full size.

A power cut takes the shelf's last 30 s. So a source whose stock is newer than that gives first aid, much as at 2100203.

`small-blackout` starved 64 to 76% of its replies before. With seeds 7201 to 7203, side by side on five cores, it starved none and exited 0, with a p99 of 2.5, 3.7 and 1.9 s.
The independent check's seed 2008 passes. In it a whole cell's disks lose what they had not synced, and its nodes come back with old shelves or none. No power cut was run on separate machines, and no relay or node of an earlier release.

## `blackout` still misses

All at full size, on 32 threads of an AMD EPYC, one run each. *Dropped* has the witness always in doubt, to show a refill that cannot be avoided. The limit allows 490 replies over 7.5 s in all.
The host took some of the processors away in most runs, and *stolen* is how many core-seconds. So only large differences mean anything.

| | seed | stolen | p99 | slowest | over 7.5 s: gateways, cell | the cell serves after |
| --- | --- | --- | --- | --- | --- | --- |
| 085e5acd, from an earlier measure | three | | 33 to 40 | 42 to 51 | | |
| watermarks, and four threads for a gateway (9158cfe3) | 81101 | 962 | **12.5** | 26.3 | 1,737 and 956 | 3.5 s |
| the same, dropped | 81102 | 6 | 33.8 | 43.3 | 655 and 6,793 | 3.0 |
| with all of 22534588 | 81103 | 207 | **9.7** | 17.8 | 928 and 652 | 3.1 |
| the same, dropped | 81104 | 90 | 28.0 | 39.4 | 724 and 5,707 | 3.1 |
| timers queue (db63d9d1), with permanent names | 81105 | 2,356 | **213** | 245 | | 7.1 |
| the same, dropped | 81106 | 13 | 16.5 | 70.0 | 580 and 3,249 | 4.8 |

Run 81105 had jammed before its first fault, and never recovered. It exited 1, for promise 5, with two messages undelivered and three live keys dropped. The host is the suspect, and that is not proved.
Two small runs that were overloaded on purpose, side by side, both jammed: the one with db63d9d1 had opened 2,290 of 2,500 sessions when it was stopped, and the one without 575. No other run broke a promise.
**What was kept (304be7b0) has not been run at full size.**

**The cell's half** is now its start, and 1.6 s for the backlog and the crossing. That alone misses the limit. Reading the disk takes 0.6 to 0.8 s and etcd 1.6 to 2.0, with 250,000 keys. Permanent names brought 355,000 keys, and 1.25 and 2.8 s.
The start would have to take under 2 s, which needs fewer records, or an index that is not built on one thread.

**The gateways' half** is the machine. On threads that share their cores a link costs a gateway about 0.9 ms and a source more, mostly for X25519 and ML-KEM. So the first 40,000 fill it for about four seconds, however they are arranged.
Over half of that would be on sources' own devices. A gateway's four threads were not measured by themselves.

### Kept

- **A session's timer queues behind the network (db63d9d1).** The slowest replies spent 10 to 24 s "crossing", while no relay was full, and the sources' processes missed their own samples for 8 s at a time.
  Go puts what a timer starts on its thread's own queue, and what a socket wakes on a shared one, which a busy thread looks at once in 61 turns. So in a process of 2,500 sources some sent on, and the rest were not read.
  One yield took the refill's p99 from 28 to 16.5 s, though the cell started 1.7 s later. It changes no slot. An intake node's sessions have the same timers.
- **A source counts its old blocks.** The rule of 2100203 gave first aid if the stock had turned over in the last 42 s. Now it does only if under a quarter of a stock is older than that. Not measured by itself.
- **A gateway may have 128 MiB of garbage as it starts.** The collector was 13% of a small gateway's profile then. Not measured by itself.

### Tried and taken back (22534588)

- **One schedule for both links' redials,** so that a crowd comes back over 3 s and not 1.5. The gateways' half had 928 and 724 slow replies with it, against 655 and 580, and a longer tail. The host was busier too.
- **A larger cache for etcd's index,** of 262,144 keys for 10,000. On a made-up spool etcd's part went from 2.9 to 1.85 s, for 220 MB more. On the real one it went from 1.75 to 1.63.
- **Thinner first aid after a restart:** four blocks a packet for eight, and three of the four knocks put off. In the simulation a source made 42 blocks in 8 s for 77, in the same slots (20.0 against 20.3 in 20 s).
  The refill's p99 went from 33.8 to 28 s. But a reply then takes a whole supply, and in run 81106, which had it, nine or more later replies waited 30 to 70 s for a block. Whether it caused those is not known.

**Wrong guesses:** that the rest of the stock was in the waiting replies' way. A source sends none until its first aid has been answered. And that the queue was at the relays.

What is left of a refill is the first round itself: eight packets from every source, and the cover that follows. The cell cannot say whose reply waits, so only less cover would make that smaller.

## Limits

- One relay of the first layer that lies, or is listed and does not answer, has the cell drop its blocks. To drop only the blocks that begin there, a row would have to say which start it is from.
- Shelves that are put back by hours, beside a spool that is not, keep their names. Quiet sessions are then dry until their next probes.
- So they are if the authorities put off a node's report, as they do after three changes in ten seconds, and list it with its old name.
