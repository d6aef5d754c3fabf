# What the servers link

**Problem.** The log replaced memos, tenancy and record-by-record salvage, and yet the servers grew. The figures are lines of our own Go, without tests, in all the packages that a program links.

| | 5bf3af76 | with the log | after this work, and that day's features |
| --- | --- | --- | --- |
| `lanternpost-desk` | 102,289 | 105,187 | 97,548 |
| `wick` | 62,471 | 67,669 | 63,905 |
| `wick-node` | 15,853 | 16,405 | 16,261 |

**Only the desk is smaller than it began. Almost all of the gain is unlinking, and not deletion:** about 45 lines were deleted from the servers, and the repository grew by some 370, mostly aliases.
[The fixes for disks](disks-in-doubt.md) added 194 more.

**The wrong guess** was that much of the old recovery was left. `deadcode` found 12 functions that no program reaches, each public or a test's. A search for repeated runs of four lines in the servers found import lists,
aliases and error checks, and no logic worth sharing. The archive's marks still tell one newsroom's bucket from another's. The log's snapshot and a backup share one restore, and the backup's file is documented.

## Deleted

The intake no longer allows for what a salvage of level 6 left: a session in a vault and outside it, records with no tombstone, or half of a box's link. The converter settles those once (`internal/command/rewrite/salvaged.go`).
Loading a session no longer reads its vault. One check stays, for a session that has records and its first state, since the converter would have to parse that state.

## Unlinked

| from | lines | why it was linked | now |
| --- | --- | --- | --- |
| the desk: the source's program and screens | 4,900 | The landing page took five sentences and a stylesheet from them. | `lanternpost/source/advice`, `lanternpost/theme` |
| the desk: the source's client and its device | 6,500 | Package `lanternpost` had everyone's types. | `lanternpost/tipline` has those, and `lanternpost` their aliases. |
| `wick`: the authority | 2,450 | It checks an authority's file. | `node.LoadAuthority` |
| `wick`: the source's end, its cloak and its folder | 3,000 | Package `wick` had everyone's types. | `api` has those, and `wick` their aliases. |
| `wick`: the command of `wick-connect` | 540 | It shared a package with `wick serve`. | `internal/command/connect` |
| all three: the timers of a crowd | 170 | Only the lab makes one. | `internal/lab/timers` |

`TestProgramsLinkNoOtherRole` keeps the larger ones out. The cost of the aliases is that `go doc` shows the methods of `wick.Session` under `api`, as it shows those of `os.FileMode` under `io/fs`.

## Lanternpost's imports

It imports nothing of `internal/service` or `internal/protocol` (`TestLanternpostKeepsToThePublicAPIOfServicesAndSessions`). Package `intake` gained five small names for that.
The converter and `sweep` still reach the store, through `internal/command/rewrite` and `internal/command/everycell`. A public `rewrite` was tried (66e0d638), and showed the store's own types. So Lanternpost cannot yet be a module of its own.

## At the round's end

`lanternpost-desk` has 99,321 lines, `wick` 65,389 and `wick-node` 16,531. So **two of the three servers are larger than they began,** and the last mends added to each.
Splitting `session` would bring `wick` about to its first count. It was weighed again and not done: it would export the keys and packets, and delete nothing.

## Not done

- **The source's half of `session` and `supply`,** about 3,000 lines, is what keeps `wick` over. Both ends share the packets, keys and handshake, and 6,700 lines of tests look inside both. A split would export all of that.
- **The converter's part of `replica`,** 490 lines, needs most of what reads a stopped disk. That would first have to be a package of its own.
- **`wick-node`** could lose some 400 lines if four small utilities were cut in two. An auditor would gain nothing.
