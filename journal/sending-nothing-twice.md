# Sending nothing twice that is only queued

**The problem.** On a full link, or a starved processor, a slow message looks like a lost one. Four parts of the cell guessed by a timer, and sent a copy into the same queue ([3043](bugs/bug-3043-three-uploads-stop-the-cell.md)).

**The rule.** Send something small after it, by the same way. If that arrives first, the large one was lost. No timer then decides anything but when to ask.

| what may be lost | what follows it | where |
| --- | --- | --- |
| a write | an empty write with the same ID | `replica/propose.go` |
| an append | an empty append, which the follower rejects if there is a gap | `replica/feed.go` |
| a put to an archive | a listing, by every node's way | `archiver/reach.go` |
| a call to a shard's owner | nothing: it was already repeated only after an error | `store/route.go` |

No format changed. An earlier release reads each of these as it would any other message.

## Each change by itself

In virtual time, three nodes with 2.5 Mbit/s on each connection save 4 MiB. The link needs 13.4 s.

| | longest stall | sent to one follower |
| --- | --- | --- |
| tracers and the feed | 28 s; in another run all 65 | 9.8 and 27 MB |
| and proposals on a connection of their own | 13.5 s | 4.6 MB |
| and a leader that yields after 3 s, once a minute | 19.7 s | 12.3 MB |
| and one that leads for 15 s first (kept) | 9.2 s | 6.0 MB |

The real programs, with three uploads on links of 5 Mbit/s. Each is one run, on three processors that other runs shared.

| | longest time with no reply confirmed | editors' saves: p90; longest |
| --- | --- | --- |
| 84cdfc99 | over 30 s in 8 runs of 9; up to 250 | |
| tracers and the feed | 5 s | 1.6 s; 9.3 |
| and the proposals' connection, and the pool | 18 s | 1.9 s; 19.7 |
| and no copies of segments, and yielding (kept) | 4 s | 1.4 s; 9.1 |
| the same, at 3 Mbit/s | 4 s | 1.5 s; 3.3 |
| the same, at 9 Mbit/s | 3 s | 0.9 s; 3.1 |
| the same, with twelve uploads at 17 Mbit/s, for 90 s | 2 s | 1.4 s; 3.1 |

So at 5 Mbit/s the tracers and the feed alone did nearly as well as all of it, in their one run. The rest showed its worth on the leader's link, below. The first two rows still had absence notes.

The leader alone has 2 Mbit/s, in five rounds.

| | longest time with no reply confirmed |
| --- | --- |
| 84cdfc99 | 42 to 70 s, in three rounds of six |
| tracers and the feed | 7, 16, 20, 5, 16 s |
| the pool, and yielding once two transfers have failed | 29 s, in the first round |
| yielding by the leader's own backlog, and no copies of segments (kept) | 4, 2, 2, 3, 3 s; in another run 3, 6, 4, 4, 4 |

An editor's file of 40 MB, through the leader, on links of 5 Mbit/s: no reply waited over 1.2 s, so its eight parts at once were left alone.

On starved processors: `small-peak` with desks of half a core, cut to 40 s of load and 60 of draining. One run each, 15 minutes apart.

| | not delivered by the end, of 76,445 | a reply's median; p99 | a desk's memory |
| --- | --- | --- | --- |
| 558a14e7 | 14,595 | 45 s; never | 820 MiB |
| with only the tracers, the feed and the proposals' connection | 12 | 49 s; 77 | 1,183 MiB |

Catching up under load: five desks and 14,000 sessions on six cores, and two desks emptied. Both had opened a spool of 82 MB within 1.7 s of their start, and the replies' p99 was 1.92 s.
That is a third of the spool with which 84cdfc99 failed, and 84cdfc99 was not run beside it. The run's 15 s of draining ended with 12 messages and documents still to go.

## Wrong guesses

- **That raft's repeats were the root.** With them gone, a follower's proposals still went before its answers to heartbeats, on one connection. The leader missed its majority for half a second, and stepped down. Each election sent the windows again.
- **That the pool would finish the job.** The first run with it was worse than the one without. The pool had shut within two seconds, and the spool had 1.5 MB, but each desk sent 25. Only `ss` showed where: [copies of the archives' segments](bugs/bug-3641-a-queued-segment-was-copied.md).
- **That a leader should step down once two transfers have failed.** It cannot fail at what nobody asks of it. With every desk equally slow, the checks of health named no heir.
- **That a put's way could be tested with a timeout of its own.** A second was too long for a log that may lose only two. Comparing the ways needs no timeout.
- **That answers come in order.** While a node's streams open they do not, and a late rejection made the feed start again. One run of a test sent five copies, which fits that, and it did not repeat. Rejections now count only a second after the follower's place is found.
- **That the smallest grant could stay at 1 MiB.** A narrow pool then went to one source at a time, which could not use it. In the model, uploads were back at 31% of their pace 5 to 10 s after a jam, and at 66% when four share.

## Not built

- **Raft's own `MaxInflightBytes`.** It is one number for every link, and does not stop a probe's repeats.
- **A second way for a write to learn its outcome,** by reading the fence. It would serve groups, and not swaps. Waiting on etcd's own table of answers serves all.
- **Stopping uploads whenever commits are slow.** A desk that is short of processors, or a stranger who makes it so, would then stop every document. They stop only while they are most of what the desk saves.

## What stands in the way

At 5 Mbit/s three uploads together get about 30 KB a second. The leader's link could carry some 80, with its four copies of each byte. The archives' log is still over two seconds late for part of the time, and `/healthz` says so ([3642](bugs/bug-3642-a-full-link-delays-the-log.md)).
A follower's connection can lose enough packets on a full link to stand still for seconds, and that desk then loses its shards. And a leader whose link is full looks distant, so the lead moves now and then for nothing.
