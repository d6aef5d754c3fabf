# Why etcd

This entry was written long after the choice (c66590d). **Its figures were measured on prototypes**, which are not in this repository: on one
busy machine, and mostly one run each. They show large differences, and not small ones.

## The problem

A byte is acknowledged only once it is saved, and a reply block must never be spent by two owners of its session. So the intake needs a replicated
store with a conditional write, which goes on when one machine of three dies. A newsroom has no one to run a database, so it should
be inside our program. And a node may come back with an old or empty disk.

## etcd or NATS

Each was embedded and run as three processes, which were killed, paused and given wrong disks.

| | etcd 3.7.4 | NATS JetStream 2.15.3, always syncing |
| --- | --- | --- |
| a commit at 40 MB/s in batches of 64 KB: median, p99 | 2.2, 13 ms | 2.1, 72 ms |
| no writes after the leader dies, for | 1.4 s; 0.7 to 1.0 when tuned | 7 to 9 s; tunable only through private variables |
| conditional writes that said "conflict" and were stored | 0 of 109,333 | 53 of 230,592 |
| acknowledged writes lost, with one node behind, one down and one back with an old disk | **3 runs of 3** | **3 runs of 3** |
| the same, and with an empty disk, behind a guard at the start | 0 of 12 | no general guard was found |

The third row decided it: the fence against a session's old owner is a conditional write, and must be able to believe a "no". The fourth
shows that neither is safe as it comes. [old-disks](old-disks.md) is the guard that etcd needed.

## Should it stay?

The question came back at 40,000 sessions, when etcd was 43% of the intake's CPU. A recorded surge was played against five engines, each as
three processes with fsync. None of these was given a wiped or old disk.

| cores, and a commit's p99 | at 7,000 commits a second | at 21,000 |
| --- | --- | --- |
| etcd as it was | 1.60, 41 ms | gives way at 13,000 to 17,000 |
| etcd as a log, over pebble | 1.19, 31 ms | 2.32, 82 ms |
| etcd's raft, over pebble | 1.04, 31 ms | 1.82, 38 ms |
| dragonboat | 1.18, 31 ms | 2.23, 88 ms |
| PostgreSQL with a synchronous standby | 1.04, 40 ms | 1.98, 58 ms |

etcd came last, and we kept it. The surge peaked at 6,900 commits a second, where another engine saves half a core. It would also reopen the problem
of old disks: the prototype with etcd as a log lost an acknowledged write when a paused node returned. And eight etcd clusters did eight
times the work of one at the same latency. So we made fewer commits ([inheriting](inheriting.md)), and grow by adding clusters ([cells](cells.md)).

## What it costs

- `wick` links 51 modules, against a relay's 16 ([programs](programs.md)).
- etcd was not made to be embedded like this. We reach its private fields by reflection, to keep a node from voting, to carry its traffic, and to overwrite
  deleted data. That is all in one package ([one-call](one-call.md)), and each new release of etcd needs it read again.
- One thread applies every commit, and that bounds a cell ([less-cpu](less-cpu.md)).

If one cell ever has to commit three times as often, etcd's raft over pebble is the one to try first, and the guard's tests are what it must pass.
