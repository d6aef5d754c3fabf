# Downloads

Every packet of a download spends a reply block. By default half of them were wasted, the first byte took 21 s, and eight streams at once were each silent for a minute.
A fast source got 105 KiB/s. The figures here are from the simulation (`BenchmarkTransfers`, `BenchmarkRequestsBesideADownload` and `BenchmarkFastDownloads` in `internal/protocol/session`),
as medians of five seeds, unless they say otherwise. It had no limit at the gateways. With that added it showed all three faults, at about the size that real programs had.

## The default

**A valve.** Gateways pass a default source 16 replies a second, and the intake sent as fast as blocks came. It now counts every reply against that rate, and holds back long pieces.
Short ones never wait, and find room in the gateways' burst. A `constant` or fast source names its own rate. That tells the service its pacing, which a few seconds of its packets showed anyway.

**Smaller pieces, in turn.** No byte of a piece can be read before the rest, and streams shared packets evenly, so all their pieces finished late together.
A piece is now a stream's share of 2.5 s, and is finished before the next stream's. A long answer begins with pieces of 1, 4 and 16 symbols.

| default pacing, bulk streams | before: no loss; 10% a hop | after |
| --- | --- | --- |
| replies that reach the gateways, for each that passes | 2.15; 1.12 | 1.00; 1.00 |
| first byte of 3 MB, from the write | 16.2; 5.6 s | 0.7; 0.7 |
| 3 MB, KiB/s | 52.7; 46.5 | **45.6; 41.9** |
| 100 KB, KiB/s | 30.9; 32.4 | **26.1; 29.0** |
| 1 KB beside a download, p99 | 16.9; 7.0 s | 3.0; 3.0 |
| longest silence of 8 streams, down | 66; 48 s | 8.5; **12.9** |
| and their KiB/s | 52.9; 44.0 | **43.6; 28.9** |
| longest silence of 8, up | 15; 25 s | 7.7; 9.9 |
| and their KiB/s | 129; 81 | 120; **53** |
| the same with `constant` pacing: down | 82; 85 s | 9.3; **15** |
| and up | 231; 383 s | **22; 51** |

**What it costs.** Flooding the gateways did keep them full, so a lone download is a tenth slower. A piece of five symbols needs a far wider margin than one of 64, so eight streams under heavy loss lose a third.

**What still misses 10 s.** Under loss a fifth of the pieces need a repair, which adds 4 s of waiting and a crossing to a turn. Wider margins would end that only by slowing all further.
A `constant` source gets under two packets a second across at that loss, so eight uploads cannot each have a piece in 10 s. Interactive streams are cut a window ahead, and were silent for 10.5 and 13.5 s.

| tried | silence of 8, down; no loss | |
| --- | --- | --- |
| pieces in the order of their cutting | 12.6 s | Each stream cuts two ahead, so a round took two turns. |
| fair queueing, by symbols | 21 | A stream that began alone had cut large pieces, and then waited until all others had had as much. |
| rounds, by pieces | 8.5 | kept |
| putting a receipt off until the valve's next turn | the same | The spare replies were those that go on blocks about to be pushed out. Taken out. |

**nginx** gave up on a download because Linux had grown its socket's buffer to 4 MB, of which a third must drain before it may write. `serve` now dials with segments of 1,400 bytes and a buffer of 16 KiB.
The server's buffer then stays near 0.2 MB with CUBIC, but reaches 1.1 to 1.7 MB with BBR, whether or not reads are paced. So the manual keeps a warning for many downloads at once.

## Fast

The source used to keep 192 blocks ahead of the stock, and send each supply three times to spare its budget. That is deleted. It now streams blocks, and the intake spends them as they come.

**The budget.** A sketch refilled it for each symbol that arrived, so any service could draw blocks by sending bytes. Now only the application adds to it, by the size that the person agreed to, and only the cloak keeps the count.
`wick-connect --fast` is told no sizes. It agrees to one window, and then to as much as its clients read. A fast source that agrees to nothing is slower than it was under loss (24.0 s for 2 MB against 20.6, on one seed), since a lost supply is not sent again.

**Congestion.** The source reads a queue from how late each second's quickest reply is, and loss from the snapshots' count of spent blocks. Its own link's echoes also lower its slots, which the simulation leaves out.

| 20 MB through 10% a hop, unless it says otherwise | KiB/s | |
| --- | --- | --- |
| the first form | 1,029 | |
| blocks count as on their way for the holds' round trip, and not the measured one; the first pieces get the wide margin; a start at 400 replies a second, not 320 | 1,342 | The measure had grown to 5 s, so the stream stopped early. Not timed apart. |
| as kept (three seeds) | 1,326 | 3.1 blocks a symbol, and 16 KB of credentials |
| 1 MB; 5 MB; 100 MB | 207; 553; 1,980 | 29 KB of credentials for the last |
| with no loss | 1,066 | It needs fewer blocks, but a piece has no spare symbols, and waits for its slowest. |
| a link of 60 replies a second, with 8 s of queue; with 0.25 s | 139; 164 | The link's limit is about 175. The second lost a third of its replies, most of them at the start. |
| a link of 300, with 0.1 s of queue | 361 | Poor: the start overshoots, the agreed blocks run out, and the rest comes on the ordinary budget. |

The first rate is asked for blind, for one round trip, so a slow link is flooded for some seconds. On such a link the default is the better choice.
Cutting the rate again for each second that a queue lasted left it at its floor for a minute. It now halves once, and goes back to four fifths of what the link carried.

On real processes a file's time runs from the editor's sending it, so it also has the upload, the offer and the request. These ran at 284cc3ad, on 32 threads whose host took some of their time.

| | KiB/s | |
| --- | --- | --- |
| `downloads.toml`, six files of 20 MB | 1,086; the slowest tenth 1,051 | exit 0. Replies beside them had a p99 of 2.0 s. |
| two files of 20 MB, 20 sessions, six such runs side by side | 939 and 912 | Under the target. A third seed drew no file. |
| two of 100 MB, likewise | 1,424 and 1,344 | 29 KB of credentials |
| one of 20 MB on two busy threads, before the last changes to the rate | 898 | |

**What stands in the way.** Of 20 MB's 15 s, about 2 pass before the first streamed block is spent, and 3 after the last. For 100 MB it is the window of 12 MiB, once in 5 s.

## On real processes

Through `wick-connect`, `wick serve` and `wick-lab up` with its defaults, from 130 s after the network's start. The default was measured at 32acd49a, and the fast pacing with only Lanternpost changed since.
All had four cores, which a full run of the tests shared. Each figure is from one run, unless it gives several.

| default pacing | no loss | 10% a hop | target |
| --- | --- | --- | --- |
| blocks spent on 3 MB, for each reply that arrived | 1.00 | 1.57, where the loss alone makes 1.52 | 1.1 with no loss |
| first byte of 1 MB, from the connection; median and slowest of seven | 1.6; 3.3 s | 1.6; 2.4 s | 4 |
| longest silence of 8 streams of 700 KB, down | 6.7 s | **10.6 s** | 10 |
| and up | 4.7 s | 7.4 s | 10 |
| 1 KB beside a download; median and slowest of 147 and of 186 | 1.8; 3.6 s | 1.6; 2.7 s | 5 |
| 3 MB, KiB/s | 45 | 40 | |

Blocks are the intake's count. Replies are the bytes that the source's links brought, at about 3,940 each. Two of the eight streams passed 10 s, as in the simulation. Eight streams were not run at the other pacings.
Eight downloads at once all came whole, and a server with nginx's patience gave up on none of three in 200 s.

| 20 MB with `--fast`, KiB/s | no loss | 10% a hop | slowest 1 KB beside it |
| --- | --- | --- | --- |
| three runs | 1,020; 1,051; 1,084 | 1,181; 1,204; 1,234 | |
| over 20 Mbit/s | 970 | 908 | 2.5; 2.6 s |
| over 2 Mbit/s | 144 | 136 | **10.9; 9.8 s** |

The links were shaped by `tbf`, with 200 ms of queue. At 2 Mbit/s the slowest request was the second or third, which fits the blind start. From the fifth on, none took over 4.7 s.
