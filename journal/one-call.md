# One package for etcd, and one way to call a node

## The problem

Of the 34 files of `internal/service/store`, 23 imported etcd, the fence's and the shards' among them. To audit the fence was to read
etcd's transaction messages, and to upgrade etcd was to search the whole package.

An editor's message to another cell had three envelopes: a method's name and a zero byte, a verb and an outcome byte, and a
JSON request with a refusal that was recognised by its English text. None had a version. Nine other calls went a fourth way.

## etcd

| option | |
| --- | --- |
| a thin wrapper of etcd, with the guard left in `store` | The guard reads etcd's log and database, and stands in front of its raft node. The wrapper would have been as wide as etcd. Not built. |
| **etcd and the guard together** (`store/replica`, 8ac7c10) | Shards need only a table of plain keys, a write that depends on one, and reads at a revision: `replica/table.go`. |

A service sees less still: `store.Spool`, which has no write that goes around a fence. A test fails if any other package imports etcd.

## Calls

gRPC is linked already, by etcd. But it would have brought generated code and a second server, and lost the timeouts that
[takeover](takeover.md) depends on. `net/rpc` is frozen, and cannot cancel a call. So `internal/service/peer` keeps the connections as they were, and
puts the method's name in the path, its typed value in the body, and an error's number in a header.

A value is JSON unless its type has a binary form. Only a batch of packets and an editor's messages have one (d8a6369).

| | before | after |
| --- | --- | --- |
| our frames on the stack, from `Submit` to `accept`, if the owner is this node | 26 | 20 |
| of which the driver's | 5 | 5 |
| at the owner, if that is another node | 18 | 15 |
| envelopes, to another cell | 3 | 1 |

My first version was no shorter than the old: generic methods add a closure for each layer that they remove. What helped was to
give messages a method of their own, and to try the remembered session before any search. Calling a local owner directly would save
four more, but a third of the messages would then take a second path that nothing encodes, so I did not.

`BenchmarkSubmit`, 12,000 notes a run, three nodes in one process on four cores of a busy machine, run by turns:

| | CPU, µs a message | p50, ms | p99, ms |
| --- | --- | --- | --- |
| before, nine runs | 1,170 on average; 1,051 to 1,254 | 60.2 to 61.5 | 66, 68, 68, 68, 69, 69, 73, 136, 308 |
| after, nine runs | 1,099 on average; 1,015 to 1,202 | 60.2 to 60.5 | 67, 69, 69, 71, 72, 74, 76, 103, 107 |

We had expected a clear gain in CPU. It is 6% on average, and within the spread of the runs. The wait is two of the store's groups
either way. The machine's load was two to three times its cores, so these p99s say little.

## What failed

Splitting the package split its tests, which then ran side by side and drew ports from one range. Three times a test hung,
waiting for a node that never answered. The logs did not say why, but 12 of 12 passed once each process had a loopback address of its own.

## Not done

The records that the step reads and writes, its head and the message's entry, are still JSON, as is the audit line.
[message-path](message-path.md) has their cost. JSON is also what lets them [gain fields](upgrades.md).
