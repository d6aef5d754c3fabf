# One manual, all of it run

## The problem

There were two manuals, of 6,400 words. One said to edit files that the other overwrote. The test ran the first one's commands, and none of its tables or the second. So nobody had seen that replacing a dead
desk stopped the two healthy ones, or that no cluster formed on a stock Debian, while `install.sh` said "started".

## What was done

The manual is one page of 3,900 words (eca6aab). Each procedure is a block of commands, and the test fails if it has not run one (7ea64f4). Between them it wipes desks, and an
editor must then open earlier documents with `age`. It took 46 s and now takes about 170, on a busy machine.

- **Replacing a desk.** Two members and one invited have no majority while either restarts, and then wait for the invited one. The first fix went over all machines twice.
  Ordering is enough: desks that run go last. `wick cluster status` had called that state well, and now fails.
- **Own names.** Every machine of the test now has Debian's `127.0.1.1` line, but for one desk, whose name is an address that it cannot reach. A node listens on every interface unless its cluster
  address is one of its own. A setting for that would have been explicit, and one more thing to get wrong. Listening was only half: `status` and `backup` dial the node by its name, and now try loopback first. At first they tried nothing else if the spool's folder was there, which stopped the check, whose machines share a file system.
- **`install.sh`** ends by asking every node whether it still runs, and every desk whether it serves. `wick network status` no longer calls a node working that refuses connections.
- **Files.** A backup replaces only a backup, and `init` only its own files. Keys, QR codes and pages are written only where nothing is (`durable.Create`).
- **Settings.** `init` reads each machine's files as its node would. For `[desk]` it runs `lanternpost-desk`, because `wick` may link nothing of Lanternpost, and a second copy of the rules would drift.

## Fewer modules

`wick connect` shared a program with etcd: 51 modules and 38 MB. `wick-connect` has 12, and 16 MB (2aa0a75).

| a relay's metrics by | its modules | |
| --- | --- | --- |
| Prometheus's client | 16 | |
| VictoriaMetrics' | 11 | three more in the desk, which keeps Prometheus's for etcd; no help texts or types |
| 80 lines of our own | 8 | Chosen. The format is three kinds of line, and a relay only reads out numbers that it has. It no longer shows Go's own. |

## What went

| | lines | what it cost |
| --- | --- | --- |
| `wick ping`'s intervals, percentiles, endless mode and three flags | 70 | The lab measures those. `ALL_PROXY` still works. |
| `wick check` | 40 | `serve` says the same as it starts, and the desk and `wick-node` have their own. |
| `wick key card` | 30 | A card means nothing to Wick, so its application signs it, with `intake.SignCard`. |
| the folder of founders | 25 | Nothing: `install.sh` keeps one file. |

That is far less than the mends added. With [those to streams](orphans.md), the library and the tools are about 480 lines longer. Three more candidates stayed: `wick.Network` as a literal and
`ResumeStreams` are promised to developers, and `internal/command/garbage` should go only after a measurement at full size.
