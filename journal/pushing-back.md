# Pushing back on replies

## The problem

`overload` offers 1,900 replies a second, over 600 sessions. With everything on three cores, the median waited 37 s, even after [one-sync](one-sync.md).

**The cell waited for reply blocks.** The desks took every write, in under a second, and spent 4,000 blocks a second while the sources opened 1,000. In ten seconds the stocks had gone into that queue.
Sources then made new blocks only as they got through it, and those went on extra copies and repairs. 64% of the replies starved, and 25 s of a mean reply's 35 was the wait for a copy to leave. No commit was slow enough to count as strain for long.

So the queue may be anywhere on the way, and only acknowledgements show it.

## What was built

`pressure/replies.go` counts each write from its admission to its acknowledgement. [The manual](../docs/services.md#too-many-replies) has the rule.

- **The sign is the share that is on time,** and not a mean delay. It is known 4 s after a write, whether or not that is ever acknowledged.
- **An outage must not count.** So acknowledgements must have kept coming, at a third of their recent best, ever since the late writes were admitted.
- **The budget is the rate of acknowledgements, times 4 s.** By Little's law that holds the round trip near 4 s.
- **No fixed limit would do.** `newsday`'s surge has more in flight than `overload` does, and is no overload.
- **The refusal is a 503,** which scripts were already told to repeat. A 429 would have stopped them.

Much of the gain is that an editor who is held back sends a batch, whose replies share packets: 1.0 block a reply, against 1.6 while starving and 4 when calm.

## Options

`overload`, seed 113, on three cores of a busy machine, one run each. Waits are in seconds, from the schedule.

| | median | p99 | slowest | starved | an intake node's MiB |
| --- | --- | --- | --- | --- | --- |
| no budget | 37.1 | 67.8 | 78.2 | 64% | 861 |
| a budget, and fewer copies | 11.8 | 42.2 | 56.9 | 0.03% | 454 |
| and batches earn it a quarter more; those that have had less retry sooner | **9.0** | **30.8** | **41.0** | 0.15% | not noted |

What the fewer copies earn alone was not measured. Two designs lost in the seeded test, and neither was kept as a commit.

- **Steering the budget up and down by the share on time.** The sign comes 4 s late, so the budget fell to its floor while the queue drained, and carried 65% of the capacity.
- **A fifth more budget for every write.** Light conversations then queued for over 3 s.

At full size, in one run each, no reply of `newsday` was tried twice, and 50 of `site-lost`'s 73,787 were, for any reason.

On two cores, with three new seeds, `overload` exited 0 each time. Its medians were 29 to 34 s, and its slowest replies 113 to 121, of 150 allowed.

## Against the goals

600 conversations of 900 each got 240 replies in 41 s, which is 3,500 a second, and the rest chatted. **Other work shared the cores in both runs,** so the capacity itself moved, and neither shows what a quiet machine would.

| | goal | all on three cores | the desks on one core, the rest on three |
| --- | --- | --- | --- |
| delivered a second: the mean, and the best 10 s | | 1,410; 2,080 | 1,240; 2,030 |
| the mean as a share of that | 85% | **67%** | **61%** |
| a light conversation's p99 | 5 s | **10.0** | **8.1** |
| and without the first 20 s | | 6.3 | 7.5 |
| its median in the 15 s after the backlog | as when calm, 0.9 | about 1.0 | about 1.0, of few |

So the first two goals are missed. The seeded test, whose capacity is steady, meets the first, and the second once the first 20 s have passed. Two things stand in the way.

- **Nothing is refused for the first 5 s,** and what is taken then must drain. A budget that was always on would cut that short, and slow `newsday`'s surge.
- **A refusal costs a desk much of what a write does:** the request, the call to the owner, a step, and a wait for a commit. With the desks short of time, a request took 1 to 3 s. A refusal need not wait for a commit.

## Spending the budget evenly

Writes that left together were acknowledged together, so admissions came in waves of 6 s. They are now paced, and the budget follows the acknowledgements more slowly.
After the first 25 s of one run each, deliveries in any 3 s were 150 to 2,700 a second before, and 1,250 to 2,150 after. **It did not move the goals.**

The same flood, with everything on four threads and the sources' folders in memory, but for the first:

| | before | seed 8421 | 8422 | 8423 |
| --- | --- | --- | --- | --- |
| delivered a second: the mean, and the best 10 s | 1,407; 2,224 | 1,400; 2,026 | 1,516; 2,235 | 1,525; 2,420 |
| that share, of 85% | 63% | **69%** | **68%** | **63%** |
| a light conversation's p99, of 5 s | 6.9 | **7.2** | **6.0** | **7.8** |

The processors were full. Seed 8422 took 2,200 a second at first and 1,300 later, for about the same CPU at the desks, so a reply gets dearer as the flood goes on. We did not find why. The 15 s after the backlog were not measured again.

**We found no earlier sign that is safe.** In the first 3 s an empty commit took 0.2 to 0.3 s, which an ordinary surge reaches too. Judging writes after 3 s, and not 4, would have kept out only an eighth of those in flight.
With the desks and editors on two threads, the lab's own editors fell over a minute behind, so that run says nothing of a cell that is short of processors.

## The faults of a cell, on fresh seeds

Each ran once, as written, side by side on a quiet machine. **All 21 exited 0.** [`blackout`](blackout.md) still misses, and so does [seed 9312](bugs/bug-2841-an-upload-after-an-outage.md) of `two-of-three-return`.

| p99; slowest, s | threads | 8411 | 8412 | 8413 |
| --- | --- | --- | --- | --- |
| `silent-desk-then-crash` | 2 | 4.8; 7.2 | 5.3; 7.0 | 5.0; 6.0 |
| `two-of-three-return`, after 120 s down | 4 | 125; 129 | 127; 130 | 127; 130 |
| `two-old-disks` | 2 | 44; 48 | 44; 46 | 44; 48 |
| `wipe-and-crash` | 2 | 18.7; 20.5 | 18.8; 20.2 | 2.4; 5.3 |
| `slow-disks` | 2 | 2.9; 5.5 | 3.1; 6.0 | 2.9; 4.0 |
| `very-slow-disks` | 2 | 7.9; 9.7 | 7.4; 10.6 | 6.9; 8.4 |
| `overload` | 4 | 22; 30 | 20; 27 | 20; 33 |

`two-old-disks` took 41 s on earlier seeds with four threads, and `wipe-and-crash` at most 9. We did not look into that difference.
