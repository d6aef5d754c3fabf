# A cell restarts

## The problem

In `blackout` all three nodes are killed for 5 s, and served 3.7 to 5.2 s after they were started again. The limit leaves about 1.7. Their logs were silent for most of that, at up to three cores each.
A start was a row of steps, and no step began until the last had ended:

| step | was | now |
| --- | --- | --- |
| read the log and examine the database | a log of up to 190 MB, in files of 64 | files of 16 MB, so less of it is old |
| listen for a node that no disk knows of | 0.3 s | during the reading. A node that is asked for its report meanwhile answers when it is done, so nobody polls for the last |
| etcd opens: the log twice more, and its index on one thread | | the same, with the shorter log |
| an election | raft's timer, 0.5 to 1 s | the best log stands at once, as after a leader's death |
| the proof | three more passes through the database on each node: its own, and one for each of the others | a few pages |

Each node now logs how long these took.

## The proof

Only the last was built.

| | |
| --- | --- |
| a sum that is kept up as writes are applied | It needs a hook in etcd, and says nothing of the bytes on the disk. |
| one pass on each node, shared by the three proofs | It halves the passes. The nodes must agree on a revision first. |
| compare what the disks had, before etcd starts | It misses what is then applied from the log, which is where a wrong count of applied entries shows. |
| **sum what the last compaction left, and every record since** | Until the next compaction records are only added. So the pass that read the disk goes on over the few that are new, and so does a witness. |

The digest was of each key's latest record, which a later write changes. A node that has been sent a database, or has met a new compaction, makes a whole pass as before, and so does every proof that a running node makes of itself.

**It also closed a hole.** To be quick, a witness for a starting node opened no values. A node that is sent the spool has its leader's bad bit too, and those two would then have outvoted the one sound copy.
Now no sum comes from a copy whose values were not opened. Two copies with one *well-formed* error still outvote the third, which is set aside and not erased.

## What it gained

`go test ./internal/service/store/replica -run '^$' -bench ACellRestarts -benchtime 3x` has three nodes of 200,000 keys in one process. In turns, e78eccc against 1024529:
22.5 and 24.9 core-seconds a restart before, and 16.0 and 18.9 after. The machine's load was 120 to 200, which makes every figure several times too large, and the wall's times worthless (32 and 23 s, against 12 and 28).
On a spool of 147,000 keys and 755 MB, the sum at a start took 0.5 ms where a pass took 1.8 core-seconds. With nearly empty spools, the election and the catching up take 30 to 100 ms.

In `blackout` at full size, one run each on the benchmark machine, the cell served 2.4 s after its start (3dfceb5), against 3.7 (2100203). With 228,000 keys in 218 MB, reading took 0.54 s, the guard 0.01, etcd 1.75, catching up 0.03 and the proof 0.01.
That still misses: p99 was 8.9 s against 7.5, with the gateways' outage adding as many slow replies again.

**What is left is etcd's index,** probably most of the 1.75 s, and on one thread: a look-up in a tree for each record, old ones included. Only fewer records will shorten it. It cannot overlap our examination, since etcd dies on a bad page, and writes as it opens.

**A wrong guess:** that opening values was the dear part of a pass. Without it, one took 0.9 core-seconds and not 1.2.

## With 355,000 keys

`blackout` needs a start of about 1.5 s, and it took 3.1. **It is now about a tenth shorter, which still misses.**

A made-up spool has 355,000 keys in 550,000 records, and 326 MB. A lone node opened it in a new process. Of 6.3 core-seconds:

| | |
| --- | --- |
| etcd's index, on one thread | 2.5, of which 1.7 is in its tree |
| etcd's reading of the records, meanwhile | 0.75 |
| our examination | 0.85 on all cores, and 0.43 on one |
| the collector, in 60 to 90 runs | 0.6 |
| the log: our pass, and etcd's two | 0.15 and 0.22 |
| opening bbolt | 0.03 |

So none of etcd's settings matters. The tree waits for memory, and a node got its huge pages only once it served. `garbage.Opening` now steers the start too.
These are five starts each, in turns, on seven threads of a busy machine. The peak memory was the same, 630 to 660 MiB.

| | median | range | etcd's median |
| --- | --- | --- | --- |
| before | 3.47 s | 3.35 to 4.12 | 2.56 |
| 128 MiB of garbage, as a starting gateway has | 3.34 | 3.24 to 3.78 | 2.54 |
| huge pages gathered ten times a second | 3.32 | 3.10 to 3.56 | 2.37 |
| **both** | 3.07 | 2.97 to 3.63 | 2.17 |

On two threads, with no collection below 700 MiB, a start took 3.85 s for 4.08, and 340 MiB more. With `MADV_HUGEPAGE` on the heap beforehand, and more garbage, it took 3.3 s and 240 MiB more.
That advice cannot be undone without forbidding huge pages, so it was not kept. To halve the start still needs half the records, or another store.

[The daybook](daybook.md) has since brought fewer records.

**The backlog slept.** With 2,500 sessions the last node served 6.5 s after the kill, and the waiting replies left evenly between 6.8 and 7.6 s.
A call to a shard's owner pauses for longer after each failure, up to 1.5 s. A new owner cut that short, but a node that came back at its address was no new owner.
And a call that came a moment before the owner knew of its shard began a pause twice as long. Now a new tenure cuts it short, and the pauses begin anew, so a test's call follows within 40 ms.
The one run with it showed no gain, since one node started a second later: the replies left between 6.6 and 8.2 s, and that node served at 7.3. Neither change has been run at full size.

## Stopping

etcd's own stop hands the leadership to whichever follower has been connected longest, and waits 7 s if that has just stopped too. A node now asks its heir first, as it does when it admits another.

## The disk

In `long-day` one node's calls wrote 3.9 MB/s to the database, about 2.3 to the log, and 2.5 to overwrite old logs (100 s, by `perf`). The database's share went from 2.3 to 3.1 during a compaction, and to 8.8 during a sweep.

- **A sweep now spares a free page once,** and overwrites it four minutes later only if it is still the same. A busy database has used most of them again by then. Deleted data leaves as soon as before. The gain was not measured at full size, and is at most the 0.8 MB/s that sweeps came to.
- **A compaction waits until the database has doubled,** and not grown by half, since they took 6% of a node. A restart then indexes about a fifth more records. A large one waits only for [256 MiB](long-day.md#the-peak-is-etcds-file).
- **The log is still written twice.** Handing etcd an old file as its next, with its blocks marked unwritten, would overwrite it for nothing. But etcd cuts off the unused end at each start, which frees old bytes that nobody can then reach. It was not built.

So a byte that is saved costs a little over four, and only fewer bytes will bring a node under 8 MB/s.
