# One beat, and few threads

## The problem

With blocks on a [shelf](shelf.md) and history [folded](folding.md), the intake was still half of `newsday`'s cores. Its profile (3a6bc81 and one commit of the lab's, three nodes of four cores, 180 s) had no peak:

| cores | |
| --- | --- |
| 0.52 | sessions' passes |
| 0.40 | etcd applying writes, and compacting |
| 0.30 | the collector |
| 0.24 | etcd's log and its transport |
| 0.19 | the scheduler |
| 0.18 | the mixer |
| about 0.5 | HTTP, from editors and between nodes |
| 2.85 | in all |

Three of those rows are paid for each wake-up, whatever it carries. Each node started a group every 30 ms by its own clock, so every node synced its log up to a hundred times a second.

## What was built

- **One beat** (b4b7ee4). Under load, groups start on multiples of 60 ms of the time of day, so the three nodes' share a message and a sync. An idle node still starts one at once. A wrong clock costs only the sharing. The mixer's tick went
  from 4 to 14 ms, and packets go between nodes every 40 ms and not 20. An earlier sketch had 75 and 19 ms, and a p99 of 1.88 s. We took less, to keep slack under 1.95.
- **Few threads** (16932ae). With a processor to spare, Go wakes a thread for every goroutine that becomes ready. A node now doubles its threads when they are crowded, and gives them up after two calm seconds.
- **Less garbage** from a supply (b48548b). The shelf had been a fifth of all allocation.

They were measured together, once, with one seed on the same intake machines. The second run had two more machines for sources and relays.

| | intake's cores | reply p99 | desk's wait, median and p99 |
| --- | --- | --- | --- |
| before | 3.36 | 1.87 s | 0.037, 0.53 s |
| after | 3.08 | 1.87 s | 0.059, 0.35 s |

That is 8%. **What each earns alone was not measured.** The threads should earn more on a large machine than on these, of four cores, and the sketch's figure for them was a tenth.

## Fewer wake-ups

An hour's run at 2100203 showed what was left: a node switched threads 6,300 times a second, and 3,200 of those were Go's monitor, which sleeps for 20 µs at a time whenever the process has just woken.
With the scheduler's own search for work, waking was 16% of the intake.

Runs differ by more than these gains, so each was switched on and off every second or so inside one run: `newsday` without its surge, on a small network. The figures are the three nodes' cores, as medians.

| | without | with | where |
| --- | --- | --- | --- |
| sleeps may end 0.3 ms late | 0.484 | 0.410 | 3,200 sessions, a busy machine, 12 turns |
| **or 1 ms late** (b6a8e92) | 0.484 | 0.388 | the same. Relays, gateways and authorities gained nothing, and are left alone |
| **packets go between nodes once a beat, just ahead of it** (9aa8329) | 0.647 | 0.595 | 6,000 sessions, 8 cores, 25 turns |
| **sessions' timers fall on multiples of 20 ms** (the same, with 15) | 0.647 | 0.620 | the same; 0.591 with both |

These costs are mostly fixed, so their share of a full line is smaller.

## Wrong guesses

- **That a process's CPU time shows when its threads are crowded.** On a contended machine a saturated node got under half a core for each thread, shrank to two, and stayed there. It now also looks at the queue (658822a).
- **That the heap's bound could stay.** With the shelf, a takeover in the surge took 1,537 and 1,554 MiB against a limit of 1,536. The heap with its garbage is now held to 1,024 MiB and not 1,152 (abc49f4), and three runs took 1,284 to 1,366.

## Not built

- **One key for each group,** with sessions' state written behind. Every reader of the spool would then have two places to look.
- **A short chunk inside the session's state.** We had taken chunks for a quarter of the keys written. Counted, they were 13%, and the state itself half, mostly in commits that only give blocks up.
- **A standing lease,** so that those commits need not be made. It might save 6% of the intake, but a snapshot would then tell a source of blocks that no successor has.
