# A takeover in half a second

**The problem.** A dead node's sessions were served again after 2.6 s ([takeover.md](takeover.md)), and the aim is 0.8.
The only sign of life was the fence, which moves with each commit. It had to stand still for 2 s, because a
commit can wait for a disk, a compaction or a surge. If the node led etcd, an election of 0.5 to 1 s came first.

## Gone is not the same as slow

A prototype shortened those timers, and stretched them when commits were slow. It livelocked until it was given a grace
after each move. We did not rebuild it, because any timer on commits has the same flaw: in the runs below, live nodes'
commits took up to 0.8 s, just when a takeover is wanted soonest. etcd's heartbeats also wait for the leader's disk, so a
shorter election timeout would flap.

So the nodes now also send each other a sign of life every 50 ms, which touches no disk (c60331b). A node that a
majority has not heard for 0.3 s is *gone*. If it led, the others tell raft to forget it, and stand in turn. One
commit then deletes its fence and deals out its shards. A node that is heard and saves nothing keeps the old 2 s, and
etcd's timeout is as it was. Safety is still the fence's.

| what could go wrong | what prevents it |
| --- | --- |
| one broken link | a majority must miss the node, and each sign says whom its sender misses |
| the observer was held up | it counts its own ticks, and not the clock |
| machines that are often late | patience is three times the longest gap of the last 30 to 60 s, up to 2 s |
| links that come back one by one | a node that has missed a majority misses nobody for 2 s |
| a node that is back before its signs are | a tenure is ended early only if its node was heard during it |

**A wrong guess.** `BenchmarkTakeover` first gave 1.7 to 2.0 s. It starts each node a moment before the next fault, and brings it back within
a second. Both passed for trouble, and made the others patient. A start and a quick restart no longer do (3a2169c). A short freeze
still does, on purpose, so the benchmark now keeps its victim away for 2 s. It then gave means of 0.41 to 0.44 s, and 0.53 at worst, over
ten each of leader and follower, killed and paused. The price remains: after a freeze of about a second, takeovers take 2 s for up to a minute.

## Loading must give way

These are 40,000 sessions with `newsday`'s traffic, and each fault falls 3 s into a surge. The intake had three machines of
4 cores, 10 ms apart, whose disks did 3,000 operations a second. Run A is `scenarios/extra/takeovers.toml`. B and C are
a shorter form of it, on one seed and the same machines, with profiling on. *Served* is from the fault until each heir owns its part.
*p99* is the reply wait over the worst five seconds. With no fault it was 1.8 in the surge. Each cell is one fault, and L marks a leader.

| run | what it had | served: kill, pause, isolate | p99 |
| --- | --- | --- | --- |
| A | c60331b | 0.51 to 0.59, 0.65 to 0.72, 0.49 to 0.56 | 3.68, 3.78, 3.27 |
| B | 9d402ef: one shard at a time, less garbage | 0.72 to 0.79 L, 0.67 to 0.72 L, 0.78 to **0.85** L | 2.55, 3.10, 3.62 |
| C | b749476 | 0.46 to 0.47, 0.52 to 0.55 L, 0.49 L | 1.98, 1.98, 2.27 |

Other work on the intake's processor time landed between the runs, so not all of the gain is from these changes.

We had thought that leaving three cores of four to the wanted sessions would be enough. But commits took 0.5 to 0.8 s for as long as
shards were loading. A profile showed etcd's one applying thread waiting for read-write locks for 2.5 s of 3: each key that it writes waits for the readers of the index.
So the loader sleeps for a millisecond after each session while commits are being applied (b749476). It takes 1.3 to 2.7 s for a dead node's 6,700
sessions. Those that a packet or a call wants are loaded at once, but a shard admits no newcomer until it is all loaded.
In B the takeover also queued behind the heir's own group. It needs no fence but the victim's, so it now goes alone (ea1c553).

No node was taken over in these runs without a fault. A returning node takes a shard from each of the others twice a second. In B and C the p99
did not move meanwhile (1.7 to 2.0 s, or 2.5 with B's surge still running). In A one return gave 3.0 s, and we did not find why.

## All three restart

From the start of the processes until they serve, with a database of about 1.6 GB:

| step | before | now |
| --- | --- | --- |
| open every value, to find damage | 2.0 to 2.8 s | 1.1 to 1.3 s, on every core (8aa8032) |
| compare logs, and listen for callers | 0.4 to 0.9 s | 0.4 s |
| etcd builds its index | 3.8 to 4.7 s | 3.9 to 4.9 s |
| elect, and replay the log | 0.2 to 1.2 s | 0.1 to 1.4 s |
| in all | 7.3 to 8.2 s | 6.4 to 6.8 s |

etcd builds its index on one thread, from every revision that has not been compacted. Compacting more often would shorten that, and
cost processor time all day. We did not try it.

Sometimes one node took 11.5 s. It had seen the other two pass the guard, taken them for a majority, and waited to be admitted before it
opened its own database. A node that is still opening no longer counts as voting (75b0a02). The figures above are from restarts that missed this race.

A killed process leaves its files in the kernel's cache, so none of this showed what a power cut costs. bbolt turns off reading ahead, and a cold database of
147 MiB took 11.0 s to walk at 3,000 operations a second. That would be two minutes for a real one. Mapped in one sweep it takes 0.2 s (95dbcd1).

## Not changed

Sources send a third of their packets to a dead node until the view drops it. The authorities give it up 0.2 s after its links break, or 2 s after
it falls silent ([directory.md](../docs/directory.md)). We did not time that again. It delays sources' messages and supplies, and no reply that has blocks.
