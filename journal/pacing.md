# Pacing, and telling loss from congestion

The rates, the uploads and the congestion test below have since been replaced: see [uploads](uploads.md) and [congestion](congestion.md).

**Levels.** 0.1, 2, 8, 24 and 80 packets a second. A source takes the lowest that clears its backlog
in 3 s, and keeps it for an exponential time after the need has gone (5 s on average when talking).
80 follows from the target: 128 KiB/s is 37 full symbols a second, and 62 with the loss and the
code's slack.

**Constant pacing is a clock, not a Poisson process.** The design said only "one rate". With Poisson
slots, each packet that the service receives is one more than chance on the true source's link, 1.5 s
earlier, and that evidence adds up without limit. A tick much shorter than the spread of the holds
leaves none, unless the packets are numbered: see [attacks.md](attacks.md).

**Uploads.** A piece is up to 32 symbols of a Reed-Solomon code, sent until it has an 80% chance of
being whole, and topped up a round trip later from the receiver's count. The last piece gets 98%,
because its repair is pure waiting. In the simulation, at 10% loss a hop, ten seeds each:

| document | KiB/s | packets sent | blocks spent on receipts |
| --- | --- | --- | --- |
| 100 KB | 24 to 36 | 53 to 55 | 4 to 8 |
| 1 MB | 71 to 132 | 473 to 562 | 14 to 28 |
| 20 MB | 145 to 157 | 9,543 to 9,861 | 246 to 266 |

The least possible for 20 MB is about 8,600 packets.

**Congestion.** Loss says nothing here: a third is normal. The intake counts the packets that arrive,
and the source steps its ceiling down when 256 of them have lost 12 points more than the directory
says the whole network does, or when three round trips in a row take twice what the holds explain.
If the loss is still there at 8 a second it is not ours, and becomes the new normal.

The count lags the highest number seen by all the packets in flight, so a rising rate looks like heavy
loss. Samples start only after two round trips at one level.

There is no such count for replies. Which blocks arrived would tell the intake which gateways work.
