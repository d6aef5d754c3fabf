# Who gets a session, and what a takeover loads

## An exact limit for the cluster

A quota for each shard needs no agreement, but it refuses early: 40,000 sessions fall on 60 shards as 667
give or take 26, so half the shards would be full with the cluster at its limit. A single counter is exact
until a node dies between raising it and saving the session, and then leaks for ever.

So one entry holds a count for each shard. A node raises its counts before it saves sessions, for all its
waiting hellos in one compare-and-swap, and a new owner sets its shard's count to what it finds. A swap is
not behind the shard's fence, so a paused former owner could have lowered a count. Checking the fence
*between* the read and the swap closes that. `full-house` at 0.6 of its size: 1,200 open at the peak, of a
limit of 1,200, and 600 refused.

A refusal is final for the source, and the first version gave it as soon as the seats were taken. But a
flood's openings take seats for 45 s, and look honest for the first 15. Now a node stays silent while 2% of
the seats, or 64, are held by its openings that are not yet confirmed, and the source's next hello gets the
true answer.

## The price of an opening

A rate alone cannot tell a flood from a busy day: 40,000 honest sources in a minute are 667 a second, and
at that rate an attacker fills 5,000 seats in 8 s. What differs is that a flood's openings go nowhere. So
there are two triggers: 2,000 openings a second at one node, or many abandoned ones.

The first controller (bf0b6e6) added two bits for each doubling of the abandoned count. Abandonment shows
15 s late and lasts 30, so it swung, and a single core could make every honest source pay for 25 bits. The
second (a39e588) adds up the work that the abandoned openings *paid*. That measures the attacker's hash
rate whatever the price was, so there is no loop to swing. From the model in `intake/door_test.go`, with
5,000 seats and 10 million hashes a second for a core, after the first 90 s:

| attacker's cores | by count: most bits, most seats held | by work paid |
| --- | --- | --- |
| 1 | 25, 687 | 20, 430 |
| 10 | 25, 1,473 | 23, 537 |
| 100 | 26, 2,848 | 27, 336 |

This is a model of the door alone; [hostile.md](hostile.md) has what a real flood then showed. Until the flood is noticed it can hold every seat, and honest sources
then wait. An attacker who completes the handshake is a source like any other, and only the rate and the
limit apply. SHA-256 also favours an attacker with special hardware.

## Load everything at a takeover

The plan was to mark the sessions that have work, load those, and leave the rest until a packet came.
Keeping the mark true costs two more keys written for each message. Every source that is present probes
within 90 s, so nearly all would be loaded soon anyway. `BenchmarkQuietSessions` gives 31 µs to load one,
which is 0.4 s of one core for a third of 40,000, and 19.8 KB and no goroutine to keep it with a nearly full
stock. So a new owner loads them all, and a packet or a call jumps the queue. The cost is that sessions
whose sources left long ago are in memory too, with only their saved blocks.

A node cut off from its cluster, but not from the relays, stayed in the view and swallowed a third of all
sources' packets. It now stops its heartbeat after 5 s without a commit.
