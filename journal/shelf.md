# Reply blocks on a shelf

## The problem

Every block was saved in etcd, in [pages](inheriting.md) of up to sixteen. They were most of the spool's bytes and about half of its keys, though a source can always make more. Three mechanisms
existed only for them: pages that were rewritten when a hostile source kept them alive, the [rush](rush.md) that put them off, and an exemption from the spool's cap. A restarted node mapped in 3.6 GiB.

Only one thing about a block needs consensus: whether the next owner may spend it. That is the bequest, a few bytes of the session's state, and it stays behind the fence.

## Options

| where the blocks go | |
| --- | --- |
| in every node's memory | 40,000 stocks are 614 MB of a node's 1,536, and a restart of the cell loses them all. Not built. |
| the same pages, in 4 KB slots of a plain file | The sketch that this began from. It keeps the lists of pages, their deletions and the rule against hostile sources, and a node that misses a deletion keeps the page for good. Read, and not run. |
| a log, with cleaning | It would write about half as much (see below), but needs an index of 2.5 million slots, and a session's blocks lie in twenty places when a takeover wants them. Estimated, and not built. |
| **a fixed row for each session, with a place for each block** | Built (aed0d12). |

A new block takes the place of one that has gone. So nothing is deleted or compacted, and a source can never take more than its row. Each slot has the time at which it was shelved, and the later of two stays. That one
rule serves the owner's own writes, the copies that it sends, a returning node's catching up, and a successor's putting a row together from two damaged ones.

Blocks are sealed under a key from the session's own secret, its life and the spool's era. So the shelf is trusted with nothing. After a restore, a restart of the source or the session's deletion, its slots are noise.

## The model, first

`model/supply.pml` gained a shelf that has every block ever held, spent or not, and may lack any (2c674f4). It passes with three faults, with two of which some lose blocks, and with a restore. Two new planted bugs
are caught: trusting the shelf over the bequest, and a shelf that outlives a restore. With three faults *and* a lossy shelf it outgrows its gigabyte, at 6 million states, with no error until then.

## What a fault costs

| | the successor has |
| --- | --- |
| an owner dies | all but the last 150 ms of supplies. It sends a snapshot if anything is missing, and the source replaces that |
| a node comes back with an old or empty disk | every row that is later on a peer, fetched at 25 MB a second; and at once, the row of any session that it loads |
| the whole cell loses power | all but the last 30 s. Sources whose stock turned over in that time send first aid when the view shows the restart |

Fetching only what a node loads would not have done. In `bad-disks` one disk is wiped, another rolled back, and the third node paused, and a session that had lived on the third all along would have been dry.

Not covered: three disks emptied in turn, each before the last has caught up. Quiet sessions are then dry with no sign in the view, until their next probe.

## Measured

On virtual machines, one for each intake node, one run each. `worst-minute` (925b7bb, with one line of the source's changed back) exits 0 with a p99 of 2.25 s and a slowest of 9.5. Its largest intake node, the restarted one included, took 1,403 MiB.
`bad-disks` (071aa8f) exits 0 with 1.96 and 13 s. The rush then had nothing left to put off, and went (59f4249).

A real power cut of a whole cell of 10,000 sessions (93b3e7d) came 22 s after the last of them had opened, so many rows had never been synced. With the three nodes started again at once, and editors writing to sessions
drawn evenly, the slowest of 10,187 replies took 6.8 s, and no promise was broken.

**The disk misses its target of 8 MB a second.** In `newsday` the busiest node's took 15.8 to 21, where 6dc7c98's took 25.3 by the same measure. A trace of the requests, over the minute in which a fifth of a layer fails:

| | MB a second |
| --- | --- |
| the shelf | 7.8 |
| etcd's database | 3.4 |
| its log | 2.1 |
| the lab's own record | 2.5 |
| not traced to a file: overwriting, the file system's journal, and writes to files that had gone | 5.6 |

The shelf's content is about 1.5 MB a second. The fault kills a fifth of the blocks in every row, so every row is written again, whole pages at a time. A log would bring that down to 3 or 4, but etcd's part alone is
about 7, so it would not have met the target either.

With no fault, ten minutes into an hour's run (2100203), the shelf wrote 2.4 MB a second, the database 8.3 and the log 3.7.

**One sync of everything was a burst.** One `newsday` of three on a single machine (e71ba26) stood still for ten seconds just after the surge, and the old code's three did not. That run's record was not kept, and the cause is not proved.
But later runs there showed up to 1.6 GB of dirty pages going out at once, on the disk that the logs sync to. So the rows are now dealt among 30 files, and one is synced each second (55e562f).
Syncing parts of one file would not have done: the kernel writes a whole file back once any of it has been dirty for 30 s.

## Wrong guesses

- **That a supply is a page's worth.** Most are a few blocks. With a sync every 3 s the shelf wrote 9.5 MB a second with no fault at all, so it is now every 30 s (071aa8f), and the sources cover the gap.
- **That the kernel's count of a process's writes is its writes.** It said 41 MB a second while the disk took 11: it charges a whole run of cached pages when one is touched. The lab now asks the disk.
- **That reading a slot before writing it is free.** With the index's entry that made three system calls for a supply, and 0.11 cores. A supply that is later than its whole row now takes one (038fea6).
