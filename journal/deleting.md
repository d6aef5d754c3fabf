# Deleting deletes

**The problem.** Fifteen minutes after a deletion, a search of the node's files with the node's key found the conversation's text, times, session keys
and document. etcd drops a file of its log only after two more of 64 MB, and an idle node writes 105 MB a day. Its database keeps a freed page as it is.

**The options.** Only the last was built; the others were turned down on paper.

| | for | against |
| --- | --- | --- |
| A key for each session, wrapped under a key that ratchets forward | nothing is overwritten but one small file | Names, sizes and order are not encrypted, and stay. So do a live session's old revisions, with a deleted document's key and the exact times. Every live key must be wrapped again each hour, and one that is missed is a conversation lost. Backups and old disks need the ratchet. |
| Encrypt everything again each hour | simple to state | up to 2 GiB through raft each hour, and the same gaps for names |
| Defragment, and rebuild the log | etcd's own tools | stops the node while it copies the database, and leaves the old blocks to the file system |
| **Overwrite in place** | covers all that is deleted, whatever it was; no new key to lose | reaches into etcd and bbolt; nothing against a disk that does not overwrite in place, which would keep a ratchet's file too |

Shredding keys was the expected answer. It lost because the worst that a fault in it can do is to lose live data, hours later, on every node at once.
A fault in overwriting damages one node, whose start-up check finds it.

**How** (0f8a3e8). The log's file is ended every two minutes by etcd's own unexported `cut`. Filling it with padding would have needed no trick, and
46 GB of writes a day. A dropped file is renamed, then overwritten, so a crash never leaves zeros in a log. Free pages are zeroed under bbolt's writer's lock.
bbolt's public `Tx.Page` also calls a page free when a reader still needs it, so the list of those is read by reflection; without that, a test's snapshot
came out with holes. A database that a leader's copy replaces is overwritten through a descriptor held since the start, which is the case of a node that was down.

**It works.** With the real desk, the session's and the conversation's IDs had left the database 4.5 minutes after the deletion, and every file after 6.
The search that found eight traces at 20 s found none at 15 minutes, twice. The store's random faults ran for six minutes on three nodes and on five, under two
seeds, with a turn every 200 ms and a snapshot every 200 entries: 103 rounds, 123,830 answers checked, none wrong.

**What it costs** is known only roughly. Every run shared its machine with other work, at a load of 45 to 130 on 32 cores.

| | without | with |
| --- | --- | --- |
| `BenchmarkCommits`, a turn every 5 s: median, ms | 21.6, 20.3, 20.2 | 20.6, 20.7, 25.5, 21.6 |
| the same: p99, ms | 272, 40, 68 | 43, 91, 1,566, 72 |
| `newsday`, one run each: p99 of replies, s | 8.82 | 2.48 |
| `archive`, one run each: KiB/s; intake's cores | 713; 0.57 | 784; 0.73 |

The 1,566 came as a `newsday` started beside it. Neither `newsday` met its limits, so these show no more than that the load mattered more.
The locks were timed directly, with a spool of 800 MiB: the writer's was held for 0.13 ms at the median and 7 ms at most, in 1,722 holds, and the log's
for 3 ms and 31 ms. A sweep took at most 1.4 s. The log is written twice, which will show on a disk that is short of bandwidth.

**A wrong guess.** The first test passed with the sweep switched off: its own writes had reused every freed page. A second test keeps the node idle.

**The backlog was counted in files.** With over sixteen waiting, the oldest were only removed. But etcd lets go of files only at a snapshot, so a slow or quiet
node drops many small ones at once. The test showed it on a starved machine, and then at will with a turn every 15 ms: some 150 files on each node were
not overwritten. The backlog is now counted in bytes.

**Renaming was wrong.** A log file counted as dead if etcd had unlocked it, and etcd unlocks them all as it stops. So a clean stop while files waited
to be overwritten, which is a third of the time with 60 uploaders, took the live log away: a lone desk 4 times of 4. Every soak had stopped its nodes with SIGKILL. And the descriptor
of a replaced database did not outlive a restart, which left 10 of 10 deleted messages on a raw disk. Asking etcd whether it is stopping mends the first in six lines, and
leaves us judging what etcd needs. Now each file of the log or the database gets a hard link in `member/links`, etcd removes its own files, and one is
overwritten when the link is its last name. That mends both, and the worst that a fault in it can do is to leave a file unwritten. It costs up to 30 s more of log on the disk, which is how often etcd purges.

**Sweeps are eight minutes apart,** and were two. In the calm part of `worst-minute` a node wrote 2.1 MB/s of log, 2.15 of database, and 3.2 more in synced writes. The log's overwriting explains 2 of those, which
leaves the sweep, writing zeros on pages that the database was about to use again. Deleted data now leaves the database within 12 minutes, about as it leaves the log. Every byte that is saved is still written more than four times. Counted inside a node over
`newsday` at a tenth of its size: 36 MB of log, as much again to overwrite it later, and 100 MB of the database's pages, of which about 40 came with compactions. Compacting half as often might save a fifth of those pages, and was not tried.

Later a sweep came to [spare each page once](restart.md#the-disk).

**Set-aside disks** are not erased by themselves. One may be the only copy of something, and that rule comes first.

**Times.** Cutting a time to its day at once would have needed no job, but editors need the minute while they chat. So a job rewrites records that are over
a day old. The last activity is rounded up, so `keep_days` may run a day long and never short. The audit log's replies would have given the times back, and
lose them too. One clock remains: etcd keeps the revision that created each key, and revisions tick steadily. Removing it means creating every key afresh, under
watches that would see each as deleted. That was not done, and [secrets.md](../docs/secrets.md) says so.
