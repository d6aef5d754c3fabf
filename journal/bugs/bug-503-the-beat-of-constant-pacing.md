# 503: a service found a `constant` source by its beat

**How it showed.** The service pings 200 addresses at random moments, and folds the echoes at 250 ms. At 20 Mbit/s it named 3 of 8 sources after a minute, and 8 of 8 after five.

**Cause.** A whole packet left at each tick, and both gateways answered at once. So the link was busy for the same 7 ms of every slot.

**Fix.** One rule for both ways: the bulk of a frame goes at random times in the slot, and its last byte goes with the next pull. A packet goes in eight pieces, and an answer in one.
A watcher sees the random times, but each frame is still whole on the clock, so the service can learn nothing of them. No frame has changed. An earlier gateway still answers at once, so its way down keeps the beat.

**Tests.** `TestAPaddedSourceHasNoBeatAndYetKeepsTime`, `TestAnAnswerGoesAtARandomTimeAndEndsOnTheClock`, and the first case, `TestAServiceCannotFindAConstantSourceByItsBeat`. That is now `wick-lab attack beat`.
Its control is eight sources whose pieces are gathered up again. All the pinging attacks now ping at random moments.

| 20 Mbit/s, five minutes, one run on a busy machine | 24 constant sources: named, rank | the control, of 8 |
| --- | --- | --- |
| by a beat | 0, 0.50 | 8, 1.00 |
| by the steady load | 1, 0.62 | 0, 0.81 |

The steady load is left, and belongs to [505](bug-505-pinging.md). The attacks by a link's watcher still fail. In full, `watcher` has 0.49 to 0.52. In their short forms `phase` has 0.46 both ways,
`crowding` 0.50, and `steady` a contrast of 0.05; each control succeeded. The first two run on a model, which was given the added slot each way.

**Cost.** A slot each way, so half a second on a round trip. A reply's simulated wait goes from 1.09 to 1.34 s at the median, and from 2.21 to 2.49 at p99. An upload keeps its 5 KiB/s. Eight more writes for a packet, and one more for an answer.

**Not taken.** The source could hold each answer until its slot's end, with no last byte. But it must then guess the round trip, and where it guesses wrong the service learns when the answer came.

**A trap.** The gateway flushed a link whenever it read from it, so each piece going up would have ended the answer going down. It now only resumes what has been flushed, and the test sends a packet in mid-slot.

**Not measured.** The pulls and last bytes, some 250 bytes, still keep the clock. A gateway writes only at its own ticks, of 20 ms, and no attack folds at that period.

**Found by** the outside review of 2100203, where it looked at the source's side.
