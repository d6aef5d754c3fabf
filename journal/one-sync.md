# A commit waits for one sync

## The problem

With syncs of 300 ms, and about 20 replies a second, the median reply of `slow-disks` waited 19 s. [Bug 1571](bugs/bug-1571-slow-syncs-hold-replies.md) suspected the lab's editors.
**It was the desk.** One request took 8.1 s at the median, or 27 syncs. The editors added 9.2 s only because a conversation's next request waits for its last.

1. etcd applies nothing, and answers no read, while bbolt commits. That takes two syncs, and begins again 200 ms after it has ended.
2. etcd's one loop sends nothing while it syncs its log. Groups left every 60 ms, so every node was always syncing, and each of a commit's five messages waited at one end or both.
3. A node trusts a sign-in for a second. A check took longer than that, so every request waited for one.

## What was built

- **Checkpoints in the background** (`replica/checkpoint.go`). bbolt writes a commit's pages and does not sync. The page that names the commit stays in memory until another goroutine has synced the rest. The file is always a sound database, a moment old.
  Only etcd's snapshot, after which it drops log, the disk's sum and a lone node's confirmation wait for it. It reaches into three more private fields of bbolt.
- **One round at a time** (`replica/gather.go`). The leader holds writes until its last entries are committed, or for as long as its own sync took. With quick disks that is no wait.
- **A sign-in that was slow to check is checked ahead** for 20 s. It is trusted for no longer than before.

`BenchmarkSlowDisks`, one run each, in syncs. A write that comes at a random time cannot do better than 1.5 and 2.

| | median | p99 |
| --- | --- | --- |
| before | 7.27 | 12.72 |
| checkpoints | 5.13 | 10.16 |
| and one round at a time | **1.56** | **2.11** |

`slow-disks`, on two to six cores of a busy machine, one run each, in seconds. Its limit is 4 at p99.

| | a request, median | a reply, median | p99 |
| --- | --- | --- | --- |
| before | 8.1 | 19.2 | 37.8 |
| both of those | about 0.95 | 2.21 | 5.67 |
| and sign-ins checked ahead | 0.63 | 1.83 | 5.00 |
| and [commits on every desk](absence-notes.md) | 0.63 | 1.61 | **3.41** |

Three new seeds then had 3.62, 3.33 and 3.37, and exited 0. The last step helps because a follower that the leader did not wait for stayed a round behind, and its own writes took four syncs. `hot-conversation` then had a p99 of 2.26 s.

**`newsday` at full size still misses 1.95 s** (bug 1990). In one run, on 32 threads whose host kept them waiting 46 s, its p99 was 2.00. The desk's phase had a p90 of 79 ms, against 164, and a mean of 52, against 66.
But the desks' p99 was 0.54 s, against 0.63, so some stalls remain. We did not find which.

## Under power cuts

Someone who did not write it tried real desks on ext4 images, under editors' and sources' writes. Syncs took up to 300 ms, or hung. A random share of the unsynced pages was written back, and then the file system was shut down.

| | result |
| --- | --- |
| 56 cuts of a lone desk; 76 of one desk or of all three, ten of them as one caught up. In 100 of those, etcd took a snapshot every 20 entries. | Nothing confirmed was lost or moved, no read was stale, and no disk was called damaged. |
| `overload`, with a higher rate, and one, three and one desks killed in it | 165,792 replies, of which 51,559 were tried again. Each arrived once, and in order. |
| The check's seeds 21, 26, 28, 30, 2001, 2004, 30001 to 30003 and 60001 | They passed. |
| Its seed 20095 | The judge was wrong. Four passers-by were deleted, their machines restarted, and the same codenames began again. It now excuses a new ID only after that conversation's deletion. |

**Bug 2610, found by reading, and mended.** The disk's sum was synced at once, and the database that it summed a moment later. So a crash could leave the database behind its sum, and it was then not held against it.
If all that it lacked changed no key, as a compaction does, a lone desk's sound disk was called damaged. The sum now waits for the checkpoint (`TestNoCrashLeavesADatabaseBehindItsSum`). Sixteen real cuts had not met it.

Another version of bbolt fails `TestEtcdIsTheOneThatWasRead`. The editors' program was not tried under overload. A repeat of a reply that was saved can be refused as busy too; its ID still keeps it from going twice.

## Left

- **`very-slow-disks`** went from 73 s to 22 at p99, against a limit of 8 ([2320](bugs/bug-2320-a-slow-leader-starves-a-sound-desk.md)).
- **Requests of one conversation in flight together.** They share a commit if they come together, or as a batch. To keep their order, each would have to name the one before. It would save an editor about one sync.

## Wrong guesses

- **That the database's flush was nearly all of it.** By itself it was under a third.
- **That every commit of bbolt writes a page.** etcd's last, as it stops, writes only the head. It had no reader to keep the file open for its checkpoint.
- **That confirming at raft's commit, and not at its apply, would do.** By reading, a step's reads wait for the flush too. It was not built.
