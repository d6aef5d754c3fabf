# Telling congestion from loss and reordering

The old test ([pacing](pacing.md)) compared the intake's count of packets with the highest number that it had seen. The holds make that
count lag by a noisy amount, and eleven of 18 uploads slowed themselves on a network that lost nothing. At eight times the rate it would be worse.

## Take the holds out

We considered counting only packets older than the longest likely path, which is exact but four seconds late, and timing round trips, which vary by 1.2 s.
Neither is needed, because **the source chose the holds**. It knows when each packet was due. The intake adds one field, the time at which its
highest packet came. That gives the queue to within the links' jitter, from one packet, and the loss among exactly those packets that were due.

The reading is relative to the quickest of late. An absolute one, from a reply's known holds, would need no new field. But it would take long links for a queue,
and a service could find a source's distance by delaying replies until it slowed down.

**The source's own link** has a test of its own. At 160 packets a second into 57, the three seconds that the intake's count takes would leave a queue of five.
Pings among the packets show it in a third of a second. They work through a proxy and on every system, which asking the kernel would not.

**Few rates, and yet fair.** There is no continuous rate. A source moves among the public ones, at random times, and the faster it is the less queue it tolerates.

## Behind 2 Mbit/s

`scenarios/extra/thin-uplink.toml`, with a real cap on the source's machine. The link and the loss allow 141 KiB/s, of which 70% is 99. There are 55 messages in a run, so the p99 is the slowest.

| | KiB/s | the source's slowest message, s |
| --- | --- | --- |
| 817f1e4's pacing | 78 | 8.65 |
| c26632d | 104, **85** | 2.4, 2.3 |
| 8f1f21d | 104, 105, 101, 103 | 2.8, 2.1, 2.4, 2.0 |
| 6481e0f | 103, 102 | 1.6, 2.0 |

In the bad run the source spent 25 s at 12 packets a second. We had added the link's lag to each packet's holds. Where that was too much, the packet became
the quickest, and all later ones seemed to queue. The recent lag is now taken off the reading, and never touches the base.

## A crowd

`scenarios/extra/crowded-uploads.toml`: 10 MB each, begun within 5 s, with the relays' machines capped at 32,000 packets a second, which is 50 uploads at the top rate.

| | seed | uploads | KiB/s: p10, p50, p90 | Jain's index | most packets a second | p99 of replies; of sources' messages | evicted | absent to one authority |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| start at 320, fall by one level (c1d70d8) | 31 | 233 | 153, 191, 267 | 0.95 | 48,000 | 5.4 s; 6.6 s | 0 | 31 times |
| start at 160, first fall by two | 31 | 233 | 164, 211, 283 | 0.95 | 36,000 | 2.5 s; 3.3 s | 0 | 7 |
| the same (6481e0f) | 32 | 210 | 164, 205, 298 | 0.94 | 45,000 | 2.6 s; 4.1 s | 0 | 9 |
| | 33 | 216 | 164, 218, 292 | 0.94 | 42,000 | 2.8 s; 3.1 s | 0 | 21 |

The slower start costs a lone upload 4 to 8%, and we took it. **The last column is a warning.** In the first seconds the crowd overshoots, and heartbeats that share the full
link come over 2 s late. No relay was absent to two authorities at once, which is what evicts it, but in the first run one missed that by 0.4 s. Nothing rules it out.

## What the simulation taught

`BenchmarkCrowd` has twenty uploads and one bottleneck. Each mechanism below has a transcript that fails without it.

- **Halving does not empty a queue of seconds.** With room for 160 each, the queue stood above 3 s for 18 s. Pausing for as long as the queue was, or twice that, did not end it
  either, because the reading is old by then. Pausing until a reading shows that it has gone does: the median queue is under 0.01 s, and the longest 4.2.
- **"If slowing down does not cure the loss, it is not ours"** was the old rule, and we built it again. But one source among many never cures anything. Slower sources simply tolerate more.
  So loss well above the view's figure does cost speed until the view catches up: about 200 KiB/s at 17% a hop, with 10% listed.
- **We took a fault of the simulation for one of the rule.** Stepped in a fixed order, the first sources always won the last place in a short queue (Jain 0.46). In a random order it was 0.98.
- **A small document never sees a reading in a jam.** With 4 s of queue and 73% lost, 200 KB took 1,447 packets, against 793 at the old rates. Falling at once when no answer comes made it 743 (95c9980).
- **Signs come in bunches.** A late answer, a queue and a long queue each lowered the ceiling, and the unlucky stayed at 12 for 24 s (Jain 0.80 among six). One spell now counts once (72fde4b).

These last two changes came after the runs on real links.

## What is left

- The test is careful rather than thrifty: about 60% of a simulated bottleneck carries new bytes, and with room for only 40 each the queue reaches 10 s before it settles.
- Behind 0.5 Mbit/s the first burst makes a message wait up to 7 s (simulated).
- A gateway that stops answering pauses its sources' uploads until it leaves the view, though their other gateway works.
- A queue that has stood for two minutes, or since before the source first spoke, is taken for the base.

## A test that passed by its seed

Six uploads through a bottleneck that drops failed their test on 8 seeds of 16: under 45% used, or a Jain's index under 0.85. Printing each one's rate showed why.

| | failed, of 16 | least used | least fair |
| --- | --- | --- | --- |
| as it was | 8 | 0.40 | 0.79 |
| a trial is slow only while the loss lasts, and not for 30 s after it | 1 | 0.52 | 0.84 |
| and loss is not counted for 3 s after slowing, while the others have yet to; and a slow trial waits 3 s for its sample, not 7 | 0 | 0.62 | 0.92 |
| and the trials' lengths are spread less widely | 0 | 0.62 | 0.94 |

With a bottleneck that queues, one seed in 64 still failed. A supply had been lost just before the upload began, so its answer was overdue at the first packet, and it started two rates lower.
With that mended, none of 100 seeds fails in either form, and the least fair is 0.90. Those include the 64, but not the 16 on which we chose. Under loss that the view does not list an upload is no faster, and in one transcript slower.
