# The surge is bounded by one thread, on the slowest node

## The problem

With [one commit a message](message-path.md), the desk's wait in `newsday` was still 1.0 s at p99, on machines that
were a quarter idle. And the network was to take 0.85 of 817f1e4's cores, with no intake node above 1.5 GiB.

The intake's profile (a3d650c, all three nodes, 180 s) had no peak: the collector 16%, sessions 13%, etcd's compaction 12%,
its applying of writes 11%, HTTP about 10%, the scheduler 6%, the mixer 5%. So we logged, each second, how long groups
took and what etcd's thread was doing, in a 40 s cut of `newsday` with compaction forced to run all the time.

Every node applies every write, on one thread. A message made about nine: its entry, its ID, its audit line, the head, the
session's state and a chunk of its stream; then the acknowledgement's, and its share of the pages of blocks. In the surge that is 21,000 a second. The thread also
stands still while the database is flushed or compacted. And a commit is answered only when its *own* node has applied it.

| the surge's worst second | thread busy or blocked | slowest group |
| --- | --- | --- |
| first run, the quickest node | 77% | 0.17 s |
| first run, the slowest | 97% | 0.73 s |
| second run, on the same machines, with longer intervals and gentler compaction: the quickest | 41% | 0.09 s |
| second run, the slowest, whose disk was syncing for 60% of the time | all of it | 0.64 s |

The desk's p99 was 1.59 s in the first and 1.58 in the second. So intervals alone did not do it, and machines of one size differed threefold.

## What was changed

These were measured together and not one by one, except where a figure is given.

- **No key for a recent message's ID** (acc1bdb). The head lists the last sixteen, and only one that drops off the list is indexed. That was 12% of the surge's writes.
- **No read on a message's way** (5cbf219). A read of the store waits for any flush. The session now keeps a copy of the record that it read last, which is the head.
- **Compaction** (fb370e7) pauses for 100 ms after each thousand keys, not 30. And once the spool was past half of its cap, one was asked for
  every 15 s whether or not the last had ended. Now none is queued behind another.
- **Garbage** (fb24648). The collector ran every second in the surge. It now has whatever a heap of 1,152 MiB leaves, and replies reuse their packets.
- **Intervals** (5b315ce): a group every 30 ms, not 20; etcd's flush every 200, not 100; packets between nodes every 20, not 5.
  We did not go to 40 ms for groups: every reply waits for one, and in the second run above the desk's usual wait was 40 ms.
- **Ticks:** a relay's from 37 to 56 ms, and a gateway's from 5 to 20.

`newsday`, seed 303, one after the other on the same eight machines:

| | relays | gateways | authorities | intake | **all** | reply, p99 | `reply_hold_s` | largest intake |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| as in 5b315ce, through the desk | 2.03 | 0.59 | 0.21 | 2.13 | **4.95** | 1.82 s | 0.468 | 1,329 MiB |
| 817f1e4, with no desk | 2.20 | 0.74 | 0.21 | 2.29 | **5.43** | 1.84 s | 0.472 | 1,066 MiB |

**That is 0.91, and misses 0.85.** Two ticks have been shortened since, which will give a little back; that has not been measured. Sources now send 13% more packets.
A relay's cost is by the packet (system calls 30%, the curve 19%, TLS 13%, Adiantum 7%), so we had hoped for too much from its tick.
A compaction ran all through that surge. The threads were at most 61% busy, the slowest group took 0.13 s, and the desk's p99 was 0.145 s.

**Without IFMA there is no gain at all.** Run alternately on one such machine, the later fbb433b took 9.31 and 8.99 cores, and 817f1e4 took 9.13, 8.61 and 8.35. The gateways took less and the intake the same,
though it now runs the desk. The relays took 7 to 10% more, which is about what the sources' racing adds in packets.

## Ticks that were taken back

- A relay at 75 ms (5b315ce) made holds 1.2 ms too long on average, and `TestTicksDoNotBiasHolds` allows 0.9. The tick gave way (717273c).
- The intake at 10 ms (5b315ce) delayed every reply by 3 ms, to save 450 wake-ups a second in all. It is 4 ms again (38f887b).
- A gateway at 20 ms would have rounded a `constant` source's secret delay to one of thirteen values. A service that had averaged
  for long enough could then have told the phase of the source's clock, to within a tick's remainder. The gateway now rounds at random, so the
  mean is exact. We found that by reasoning. The attacks `phase`, `watcher` and `layers` model no ticks, so that they still hold
  says nothing of it. `steady` and `crowding` use real gateways, and their short forms hold.

## Blocks and the spool's cap

With every block saved, a session takes 22 to 23 KB of the spool and about ten keys. 100,000 that had sent nothing would
have filled the default cap, and used most of `memory_mib`. A larger default would have left a small newsroom with a looser bound on what strangers
send. But `admit` bounds blocks already, so each open session now raises the cap by 22 KB (since doubled, for the history of replaced pages), and its pages' keys are not counted (7e8a83b).

100,000 sessions with `newsday`'s chat and uploads, no surge and no faults, for 40 s (38f887b, seed 304, nine machines, `admit` raised so that
openings were free): the spool was 2,420 MiB and never full, reply p99 1.91 s, the desk's 0.06 s. **The largest node took 1,746 MiB,** of which 1,040 were live. So 1.5 GiB
holds for 40,000 sessions, and not for the default `admit`.

## What gentleness costs

A compaction reads every key, now at under 10,000 a second, so it takes one to two minutes at this size. In a `worst-minute` that [jammed](message-path.md#with-a-node-dead),
sources replaced their blocks at 10 to 15 MB a second for minutes. History piled up to 3.5 GB, the spool was full, and uploads had to wait. The node that was
restarted meanwhile reached **6,362 MiB**, with a heap of under 1,400 once it served. etcd maps in the whole of a file that it opens, and this node presumably had two: its own, and a copy that it was sent.
The kernel can take such pages back, but they count as the process's. That is not mended.

## Not tried

Keeping a short unacknowledged chunk inside the session's state would save a fifth of the writes, for a third more bytes. One key for all of a group's audit lines would save a ninth.
