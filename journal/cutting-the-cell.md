# Cutting the cell

A tester who wrote none of [absence notes](absence-notes.md), [the lease](one-cluster-confirms.md) or [the sums](disks-in-doubt.md) tried to break them.

**Method.** The real programs ran in network namespaces, with cuts that drop packets silently. Each disk was an ext4 image: a power cut shut it down unflushed, and an old disk was a copy of the image.
Two writers and a reader used each desk, and two sources chatted. After each story, every write that had been confirmed had to be at its position. No reading could be shorter than what was confirmed before it began.

## Finds

| bug | how it showed | the mend | test |
| --- | --- | --- | --- |
| 2500 | The leader alone was cut off from the archives, and a follower went silent. The cell stopped until the cut was mended, though the other follower reached both archives. The lead could not pass either. | The followers make a note that is overdue. The same story then serves in 0.7 s. | `TestADeskIsLeftOutThoughTheLeaderAloneIsCutOffFromTheArchives` |
| 2501 | A cell was cut off from its archives, and `restore` reached both followers but not the leader. It restored over them, and **57 confirmed replies were lost.** | Any running node's answer refuses the restore. | `TestARestoreRefusesACellWhoseLeaderItCannotReach` |
| 2502 | The leader was cut off from its peers, and one of those restarted. The leader noted the other, which lacked only the entry in flight, so the two waited for an operator: 3 times in 4. | A note is due only once a majority has answered the leader since. The two then served 8 times in 8. | `TestALeaderThatIsCutOffNotesNobody` |
| K32 | With one bad bit in a record's revision, a running node **confirmed a write that the others refused.** With one in its version, it served a state without a confirmed write. This was shown in one process, by rewriting the record. | Both numbers are read from etcd's index. That is a second look-up. Among 20,000 keys, three times each by turns on a busy machine, a read went from 5.3-5.7 to 6.9-7.1 µs, and each key of a range from 1.4 to 1.6-1.7. | `TestABadBitInARecordsRevisionGivesNoWrongAnswerBeforeTheNextProof` |

The seeded tests had missed 2502. It needs one follower to be an entry ahead of the other at the moment of the cut, as is usual under real load.

## A watch that catches up

etcd tells a watch that is behind from the disk. With one bad record, such a watch was given a wrong revision, was told that the wrong key had gone, or **missed a write with no error.**
The archive's log is fed by one. A check of each event would not do, since etcd drops a record whose key or revision is not one that was asked for.

So `retold.go` checks the whole stretch where etcd reads it. No ID may be missing, and each revision must take its keys from the versions that the index had to those that it has.
A bad stretch ends the node's watches, and has its copy examined. The test is `TestAWatchThatCatchesUpIsToldTheTruthOrFails`.

The cost is two look-ups in the index for each record that a watch catches up on; it was not timed. A node that stopped during a compaction now finishes that before it starts.
The index cannot say what came before the compacted revision, so a deletion there could not be checked. There is none: a compaction is always at a test write.

## What held

No other story lost a confirmed write, served an old state, or confirmed on two sides. Most ran once.

- **Three desks:** one silent or deaf and another on an old disk; two of three after a power cut; a desk that was left out beside an old or empty disk, also with one archive put back; two old disks; a paused leader that wakes; bad bits at rest and in a running desk; archives down, slow, emptied or put back; every disk put back with no archive; a restore, and then a start by two.
- **Five desks:** two gone, two old, removed desks beside old disks, and faults while two join.
- **A lone desk, and three nodes with no archive:** power cuts, old disks and bad bits.
- **Storms** of 14 quick faults, with one disk put back or emptied.

Where two of three, or three of five, could go on and did not, `status` named the missing desk. Each `proceed` that was run brought the cell back, in 1 to 16 s.
A cell that was cut off from everything but its editors confirmed for the 3 s of its lease, and a restore lost those replies.

**Rough edges.** One desk that cannot reach the archives leaves the whole cell without notes (2503). If both archives are put back just as a desk is lost, `status` asks for "an archive to answer", though both do.
By reading, `proceed` leaves no note. If a disk then goes back to before it, only the log's head and the relays show that.

**Wrong stories.** One wanted a lone desk to refuse a copy that lacked no confirmed write; the record showed that, and the story now lets the record judge. Another forgot `salvage --root`, as the command said.

## The limits

| row | verdict | why |
| --- | --- | --- |
| 655 | Stands | A new command would not stop anyone from using `cp`. The original is unharmed, and `status` says to copy it again. |
| 261 | Stands | The archives, the relays and the operator's folder are all asked. The authorities would be one more witness, which can be lost too. Without `--new`, `install.sh` stops and says to restore. |
| K32 | Refuted | See above. Only the time to find damage that nothing reads is a limit. A watch that catches up from the disk is [checked too](#a-watch-that-catches-up). |
| K107 | Refuted | The sound copy's own sum is a witness. It was not built: with one disk damaged and one empty, an operator must act anyway. |
| K17 | Refuted | Nothing makes or checks the root's spare. `keygen` did not even ask for one, and now does. |

## Second reading

Of the fault tests that changed after c2cae0f7 in `internal/service`, `intake` and `cmd/wick`:

- **Weaker:** `TestAMajorityServesAfterOneOfItRestartsWhileTheThirdIsDown`, the lasting faults and `waits_test.go` now give the cell an archive, and otherwise check as much, or sooner. Without one, what they promised is no longer so. The changelog says that, and it is now the known issue 2503.
- **Made as strict:** bug 119's successor kept the node's later sum, which could condemn the disk without the log. It now puts that back too, and passes.
- **Gone with their code:** the tests of pledges. Their promises of service are in `majority_test.go`.
- **As strict:** the rest. The two disputes lose a sum first, and the salvaged spools go through the converter, which now has that repair.
