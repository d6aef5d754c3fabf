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
