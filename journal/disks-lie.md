# Disks lie

## The problem

At 6dc7c98 one bad bit on one node of three destroyed tips on all three, with `/healthz` ok. The bit lowered the count of a page, so some records vanished; that node
took over their sessions, found no head, and wrote on as if there had been none. The check at start opened every value, but could not miss a record that was not there, passed
the fences unread, and never compared copies. Of 3,000 random bits, 13 served wrong data and 79 passed the check and killed the process. And one bad bit in a lone node's log
made its whole database unsalvageable, 298 times of 300, because salvage ran etcd.

## Options

Only the last of each table was built. The others were turned down on reading etcd's and bbolt's source.

| to compare copies | |
| --- | --- |
| etcd's `HashByRev` | It holds the read buffer's lock for the whole pass, so every flush waits for it. Two nodes agree only if they have finished the same compaction, and on a large spool one is always under way. |
| the hashes that etcd takes as it compacts | They cost nothing, but a node that has just started has none. |
| a running sum, kept with each write | It needs a hook in every put and in compaction, and says nothing of the bytes on the disk. |
| **a digest of each key's record at one revision, read from the file** | It is the same however far each has compacted, and blocks nothing. Reading from the last record to the first, only the recently changed keys need be remembered. |

| to check one copy | |
| --- | --- |
| bbolt's `Tx.Check` | It does not see a lowered count, and runs in a goroutine of its own, where a wild read ends the process. |
| a checksum of the file, at a clean stop | It would have passed the test, and done nothing for a crash or a running node. |
| **our own readers for the pages and the log** | A page is packed, so its count, offsets and sizes must agree. A key's versions count up, and revisions have no gaps. Salvage needs such readers anyway. |

The table of fences and owners is now sealed like everything else, which costs 40 bytes a group. If etcd refuses or panics as it opens a disk, that is damage too.

One witness that agrees is enough, so a cluster with a node down still starts. A node yields only to two that agree with each other. One against one, a node that serves goes on
and says so in `/healthz`, and one that is starting waits. A running node that is outvoted stops, and keeps no note of why: its next start finds the same, or else the bad record has been replaced.

Salvage takes the latest record of each key that decrypts. Where the tree is damaged it looks through every page of the file for records of the missing revisions, so even a lost root costs nothing sound.
Then it does the log's last transactions itself. A backup is now read from the very pages that were proved, which removed the hold on compaction.

## What it finds

`go test ./internal/service/store/replica -run RandomBadBits -flips 1000 -flipseed N`, with seeds 11 to 13, on a lone node that was stopped cleanly with about 600 tips, half its history compacted:

| of 3,000 bits | in the database | in the log |
| --- | --- | --- |
| harmless: it served everything rightly | 60 | 28 |
| refused as damaged, and salvaged whole | 1,069 | 2,972 |
| salvaged but for one record, with a loss reported | 1,869 | 0 |
| but for two | 2 | 0 |
| served a wrong byte, died, or lost something in silence | 0 | 0 |

The store's random faults then ran for five minutes on three nodes and on five (`-soak 5m -seed 4417`, 48,999 answers), and no sound copy was called damaged.

## What it costs

`BenchmarkALargeSpool`, a million keys of 300 bytes, on four cores of a machine at a load of about 100, so that the times are generous:

| | 6dc7c98 | now |
| --- | --- | --- |
| reading the disk before a start | 1.0 s | 1.3 s |
| the proof at a start, in a cluster | | 0.4 s |
| a proof while running, on one core | | 1.3 s |
| a lone node's whole start | 9.2 s | 7.8 s |

Most of a start is etcd building its index, on one thread. So a start in 3 s is a matter of having few keys. In `worst-minute` at full size the proofs took 0.045 cores for three nodes together.
It all took about 1,000 more lines, where the hope was for fewer.

**A wrong guess.** The pause between proofs was first 300 times as long as the last had taken. A test failed on a starved machine and showed why not: one stall in a proof put the next off for minutes, and a paused node's for hours.
It now follows the spool's size.

## What is left

Flipping *every* bit of a small database, and not a sample, showed what one copy cannot see. Other nodes see all of these, and a lone node did not, until [bug 120](bugs/bug-120-a-lone-nodes-bad-bit.md):

- a recent deletion whose name turns into that of another live key;
- a pointer that turns to an earlier copy of its page which the sweep has not yet reached, or a root that turns to the oldest leaf;
- after a crash, a greater length in the log's very last record, which is just what a torn one looks like, or a slightly greater count of what has been applied.

A bit that turns while a node runs is found within a minute for each 64 MiB of spool, or at once if a read meets it. Until then a node can act on a record that is
wrong but well formed. A bad bit in a member's own address has its node refuse the disk as another's. If salvage loses a record's name, an earlier value of the last few minutes can come back in its place.

## Tight disks

- **Deleting left uploads blocked,** because the file never shrinks. Counting its free pages as room was tried on paper: etcd's log needs real blocks, 64 MB at a time, and the margins between the limits came out
  smaller than that. So on a short disk the sweep punches holes where it has written zeros, and the measure stays true.
- **A node with less room than the spool** was sent it for ever. Now it refuses, and says how much it lacks. If the spool fits in place of its own copy, it joins anew and erases that: the one case
  in which a node erases a copy unasked, after a majority has committed without it.
- **A power cut cost 30 s.** The stamp was not synced, so it came back with an old time in a newer file, which is the mark of a copy. Synced, a lone desk served after 0.8 s.
- **A slow sync had the spool sent twice:** it shared the five seconds in which other requests must be answered.

A test of two histories failed once on a starved machine. A node that had stopped on meeting the other history was restarted, heard nobody in its 0.3 s, and served again. It now spoils its stamp as it stops, and so listens for 30 s.

## A disk that only gives errors

In the check's seed 378 a disk failed under its node, which was restarted, could not read it, and called it damaged. It asked to join anew, so the leader removed it, and only then did it find that it could not write either.
The disk came back sound, but its member was gone. When a second was wiped, the cell had one voter left, and waited for an operator.

The check was right: one disk was lost, and the node had thrown the other away. Calling every I/O error "unreadable" would have left a node with one bad sector to die in a loop. So a node gives up its seat only on a disk that has just taken a synced write,
and one that gave an error is first read again, every two seconds for as long as the node waits. The seed failed before, and passed twice after.

Then the proof, a cramped node and the links were attacked (`-run 'RealDisk|HurriedProofs|RawDisk' -attack 100s`): 82 starts among compactions, sweeps and whole spools; a node on a disk that was really short, stopped ten times as it made room; and a search of a raw ext4 for 80 MB that was deleted after four restarts. None failed. Reading for that found more:

- A cramped node counted its database's holes as room to be won.
- It laid out its new log before it erased the old copy, which only a running node did. With no room for that log it would have failed for ever.
- Two copies with the same bad value could outvote a sound one: see [restart](restart.md#the-proof).
- A backup that was sent to a node, and the log of a long restore, were removed without being overwritten.

## One broken link

A node that could not dial one other failed every reply to that one's sessions, 11 of 30. Making `/healthz` red would have taken two sound desks of three out of service. The signs of life
already say who hears whom, so calls and packets go through a node that hears both, and the log says so. A node that cannot reach the leader at all still cannot write, and says that.

## Guards that no test fires

In `replica` these remain. Each needs the system to fail at one instant, or another system: a `stat` or `statfs` that fails, a link to a file that etcd has just removed, a torn log that cannot be repaired,
a database replaced or long read during a sweep, a page or a bucket too short for its header, a member removed as it takes its seat, a process that is not root, and a machine that is not Linux.
