# Uploads and downloads

At 817f1e4 a 20 MB document went at 155 KiB/s through 10% loss a hop. The store was not the limit: the top rate of 80 packets a second
was, and behind it the window, and repairs that each cost a round trip. [congestion](congestion.md) is about when a source may go fast.
`BenchmarkDocuments` in `internal/protocol/session` repeats the simulated figures, and `BenchmarkDownload` the real download.

## Going up

Medians in KiB/s for 20 MB, each row with those above it. The simulation has nine or fifteen seeds; `archive` ran on three machines of 8 cores.

| | simulated | `archive`, a run each |
| --- | --- | --- |
| 640 packets a second, a window of 8 MiB, and a piece falls short once in 500 | 746 | |
| pieces of 64 symbols, not 32: 22% over the least possible, not 33% | 785 | |
| a window of 16 MiB (not kept) | 789 | |
| start at 320 (1ed4f49) | 841 | 753 |
| a window of 12 MiB, and symbols of 3,666 bytes (c26632d) | | 807 |
| the first grant races on six blocks, at once (c1d70d8) | 926 | 894, 856, 846 |
| start at 160 again, for the sake of crowds (6481e0f) | 851 | **835, 837, 824** |

The last three runs are seeds 51 to 53. Their p10 was 774, 603 and 777; replies had a p99 of 1.8 to 1.9 s, and sources' messages 2.1 to 2.2.
On `newsday` (seed 61) documents of 100 KB and more went at 54.8 KiB/s at p10, against 28.1.

**Packets or time.** A repair costs 5.5 s, which is a quarter of a fast upload. So a piece gets enough packets to need none, unless there
is enough behind it to send meanwhile. That one rule makes an upload at 640 spend a fifth more packets than it needs, and one behind 2 Mbit/s a tenth.

**Memory.** 23 uploads first took an intake node from 63 to 698 MiB. Once they were over, 205 of the 240 MB live were raft's log, and Go had allowed
as much again for garbage. The log now keeps 96 MiB behind its last snapshot, not 192, and earns no allowance. With 17 to 25 uploads the peak is
325 to 367 MiB. The price: beside twenty uploads, a follower that is some 4 s behind is sent the whole spool, where it had 8.

**Written once.** For a document of 3,145,728 bytes etcd logged 3,181,182 with no archive, and 3,186,447 with one (`TestADocumentCrossesTheLogOnce`).

## Going down

A download is limited by the source's budget of 64 blocks a second. 100 KiB/s takes about 49 blocks a second at the intake, and a third of all
supplies are lost on the way, so fresh blocks alone would need 75. The source therefore sends each of a download's supplies three times, which
loses one in 25. It also supplies ahead, by what the intake's reports say is still to come, so the capacity hardly matters.

| 5 MB at 10% loss a hop | capacity 16 | 64 | 300 |
| --- | --- | --- | --- |
| simulated, median of nine | 101 | 114 | 121 |
| real nodes on loopback, three runs | | 116, 123, 128 | |

It was 40 at 817f1e4. The budget is unchanged. It falls to 24 blocks a second after about three minutes, so a download of over 20 MB slows to a third.

## Wrong guesses

- **The simulation said that 8 MiB was window enough.** It has no grants. On real nodes a byte is acknowledged, another is written in its place, the intake
  hears of that, and only then grants it room: six or seven seconds, not five. A tenth of an upload's slots were cover.
- **One repair can complete a whole window**, which is now more than a commit may hold. Bytes come into order a megabyte to a save.
- **A lowered ceiling ended the lingering.** With ceilings now moving often, a source could drop from 320 to quiet at its last real packet. It lingers at the ceiling.

## What it costs

| gain | cost |
| --- | --- |
| 640 packets a second | An uploader sends 21 Mbit/s, not 2.7, which a watcher of its link can hardly miss. A document's size shows as before. A service that withholds acknowledgements, but keeps answering, can hold the source at that rate until its user gives up. |
| eight rates, not five | An upload's changes of rate are more for a service and a watcher to match. They already named 99.5 to 100% of sources on the default pacing, and still do. The service learns the speed of a slow uplink. |
| a gateway takes 800 packets a second from a link, not 100 | One link is eight times the gun. An attacker could always open more links, and what protects others is the gateway's fair shares: `swamp` still evicts nobody. |
| small documents start at 160 | Each is followed by about 240 packets of cover, where it was 36 or 120. |
| pieces of 64 symbols | Decoding takes the cube of that, so long codes of tiny symbols are ignored. |
| a window of 12 MiB | In the lab's process an upload takes 120 to 160 MiB of a source's memory, garbage included. |
| supplies ahead of a download | None in blocks: `hoard` still gets 4,095 a minute. With racing it drives the source to 16 packets a second over ten seconds, where it was 8.6. |

`constant` pacing is as it was: `watcher` and `phase` stay at chance, and an upload goes at 5 KiB/s.

`outage` seemed to improve: uploading sessions gave a paused gateway away with an AUC of 0.67, not 1. But its document now ended before the outage began.
Begun later, it gives 1 again. `budgets` and `flood` hold. Both had first failed when confined to eight threads of a very busy machine: honest replies
took 9.6 s at p99, against 1.98 without that limit, and the flood was too weak for its control. `siege` has not been run with the new rates, which its uploaders use.
