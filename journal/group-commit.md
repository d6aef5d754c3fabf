# Group commit, and one fence for each node

Every reply waits for a commit that proves its shard is still ours, so the intake asks for some 4,000
a second. They must take under 50 ms at p99, cost little CPU, and survive a lost answer.

## The fence

The first sketch had a fence for each shard: a transaction nested for each shard in the group, each
comparing its shard's owner. It was dropped on paper, for the case in which the answer is lost. To find
out which of the nested parts had run, each would have to leave a mark: up to twenty more writes in a
group of about seventy. An etcd lease was dropped too. Leases count whole seconds, and a new leader
restarts them all, which is just when a takeover is needed.

What is there instead (c66590d) is one key for each node's *tenure*. Each group compares its version and
rewrites it. That one write is the heartbeat, the fence, and the mark: a group whose answer was lost is
sent again, and a second copy finds the version advanced. So a change of leader costs a retry, and no
shard. The price was one group in flight for each node ([no longer](distant-desks.md)), and is that a node loses all its shards or none.

With the comparison taken out, the three tests of it fail: the paused owner, the isolated one, and the
group sent twice.

## One revision for many commits

A group is one transaction, so it may delete a key and then set it again. etcd's own API refuses that, in a
layer that an embedder does not pass through. We found out why by reading its index: a compaction *at* such
a revision keeps the deletion and discards the new value, on every node, and the next read of the key ends
the process. No run had shown it; `TestCompactionKeepsAKeyThatWasDeletedAndSetTogether` did at once.
Compacting at any later revision is sound, so the compactor now writes a revision of its own to compact at.
Merging each group's changes by key would also do, but costs a map for every group, and prefixes complicate it.

## How often

`BenchmarkCommits`: three nodes in one process with `GOMAXPROCS=8`, 40,000 sessions, 4,000 commits a
second of which 1,000 are 4 KB, for 40 s. One run each, on a shared machine with a load of about 17 on 32
cores, so the CPU figures are rough.

| a group every | etcd's database flushed every | cores, all three | p50 ms | p99 ms | p99.9 ms |
| --- | --- | --- | --- | --- | --- |
| 5 ms | 100 ms | 2.8 | 6 | 19 | 27 |
| 10 ms | 100 ms | 2.1 | 10 | 30 | 50 |
| **20 ms** | **100 ms** | **1.3** | **16** | **31** | **41** |
| 10 ms | 250 ms | 1.5 | 9 | 27 | 57 |
| 20 ms | 250 ms | 1.5 | 28 | 877 | 1,238 |

Ten milliseconds more is nothing beside a reply's two seconds, so CPU decided. (It has since become 30 ms and 200: see [less-cpu](less-cpu.md).) The last row holds a
stall of a second that was not traced; other tests were writing to the same disk.

A wrong guess: since the log is what makes a commit durable, flushing the database only once a second
looked free. With groups every 10 ms it gave a p99 of 73 ms against 43, and saved about a tenth of the
CPU. etcd applies nothing while it flushes.

About a third of the CPU is etcd applying writes, at a cost for each key, so callers should write few.
Values of 3.5 to 4 KB took up about twice their size: 530 MiB for some 280 of data and history.

At higher rates, on a machine loaded four times over, the same benchmark kept up with 12,000 commits a second
(2.6 cores, p99 208 ms) and only just with 24,000 (3.8 cores, p99 3.3 s). A profile of the intake on a quarter of
`newsday` showed nothing to cut in the store: system calls 22%, the scheduler 15%, etcd's apply 11%, sessions 9%.

## Taking over

A node is taken for dead when its fence has stood still for 2 s, during at least four rounds in which
the observer's own moved. Without the second condition, whoever recovered first from an election would
evict the rest. `BenchmarkTakeover`, from the fault to a commit on all 60 shards, worst of five: leader
killed 2.5 s, leader paused 2.5 s, follower killed 2.4 s, follower paused 2.3 s. The worst seen in an
earlier run was 2.9 s, with the leader killed. That is the store
alone; sessions are then loaded as they are wanted.

## What failed under overload

The first full `newsday` ran out of CPU in its warm-up, and the cluster never recovered. The store made
it worse in two ways, both mended in 8a6f1e6:

- A node gave up its shards after 4 s without a commit, on the reasoning that they had been taken over
  by then. When every node stalls, they have not, and all three dropped and reloaded every session
  every five seconds. The timer was never what made it safe. It is now 30 s.
- Calls were retried every 20 ms over HTTP/1, where each call under way needs a connection and giving
  up closes it. A third of the intake's CPU went to handshakes. Calls now share one HTTP/2 connection,
  back off, and wake when the owner changes.
