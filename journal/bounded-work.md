# Bounding the work that waits

## The problem

On desks of one core, `peak` had a p99 of 61 s. Its timeline showed two causes, one after the other.

- **For 40 s the desks took every request.** Each then took 3 to 6 s, and up to 12, so editors asked a second desk too. Two desks that were 97% busy took 170 to 370 requests a second, where they had taken 1,100.
- **Then the desks were half idle, and still refused.** The slowest 1% had spent 60.7 s with their editors, and 0.06 s at a desk. Late passes had looked like a queue in the network, so the reply budget began. It sank with the rate that it had itself lowered, and told editors to stay away for 10 s.

## What was built

**A limiter for each owner** (`internal/base/limiter`) stands before every reply's call, at the desk that the editor asks.

- So many calls are under way as are answered in 0.8 s, and four syncs. The number doubles or halves in a round, and is at least 32.
- The queue behind them holds 0.8 s of work for a newcomer, and up to 2 s for whoever has been refused longest. Light conversations have their own, with a quarter of the places.
- The rest are refused before any call, so nothing of them can have been saved. Each is booked a time, at twice the rate of answers, so retries neither flood the desk nor leave it idle.
- While an owner answers nobody, nothing is refused, and at most 2,048 wait.

**Passes have places,** 512 for each processor and at least 2,048. That is a bound on memory, and not a way to steer: a processor that is short is still met by the turnstile.

**The reply budget** lost its pacing, its measure of use and its second lane. It spares any session with nothing in flight.
It also counts what waits for room in a stream, and tells editors to come back in 2 s.

**Folding waits** while the node is busy, for a quarter of `fold_seconds` at most: five minutes by default.

## Runs

One run each, on a shared machine, and other changes landed between them. So only the pair with the budget on and off times one change by itself. Waits are replies', in seconds.

**Desks that are short of time.** Three desks shared one processor. 600 conversations of 900 each got 240 replies in 41 s, which is 3,500 a second.

| each with those above | a second, from 28 s to 48 | p99 | a light conversation's p99 |
| --- | --- | --- | --- |
| the limiter, and the smaller budget | 1,420 | 43.4 | 11.6 |
| folding waits while commits are slow; the budget's retry is 2 s | 2,610; again 2,290 | 21.3; 28.0 | 8.4; 10.3 |
| and for 10 s after that, or after any reply has queued | **3,250** | **16.3** | **7.2** |

In the first, delivery fell from 3,400 a second to 1,300 as the conversations reached 64 KiB. That is the reply that [got dearer](pushing-back.md#spending-the-budget-evenly). The limiter keeps commits near the edge of slow, so in the second the folds got in at each lull.
In the last, the flood's mean was 87% of its best 12 s.

Three quarters of `small-peak`, with its three desks on one processor, had a p99 of 22.6. The desks were full until the backlog had gone, and 4 s later the median was 0.7.

**A way that is short.** The desks had one processor, and all else another. 120 conversations got 1,100 replies a second.

| | median | p99 | light: p99 | starved |
| --- | --- | --- | --- | --- |
| no budget | 8.3 | 22.2 | 17.1 | 47% |
| the budget | 5.0 | 13.0 | 6.0 | 8% |

**So the budget stays, for that case alone.** At a peak it seems to change nothing now: cut-down runs of `small-peak` had a p99 of 31.8 without it and 32.6 with it, but they differed in their sessions, and the lab was short of processors in both. `overload`, with everything on two processors, had a slowest reply of 53 s, where [it had](pushing-back.md) 113 to 121.
After the slow spell of [3047](bugs/bug-3047-pushing-back-outlasted-a-slow-spell.md) the slowest took 16 s, and not 76. `hot-conversation` had a p99 of 3.2, and `flash-crowd` 2.1.

## What lost, and wrong guesses

- **A fixed bound of 512** gained a sixth under overload, and cost 2 s on a cell that could cope.
- **A window for each session, as in TCP, in place of the budget** (d555f99a). A session hears of the queue a whole queue late. In the seeded test the route stood nearly idle for 10 s, and light conversations waited 19 s. Windows that doubled and halved were unfair too.
- **Doubling the budget whenever nearly all is on time.** That is also so just after a flood's first queue has drained, and a second queue of 5 s followed. The rate must be rising too.
- **Lifting the budget when acknowledgements fall to a third,** as it always had. Editors who are held back send batches, which looks just so. One run of `overload` lost its budget in mid-flood, and its p99 was 79 s, against 42 without that rule.
- **Refusing at the owner.** After a failover that cannot say that nothing was saved, and it costs a call.
- **Refusing before the request is read.** That cannot tell a reply from a note or a change of readers, and would let strangers book the times. All of `Submit` but its call is 2% of an overloaded desk.

## What stands in the way

- **A light conversation's p99 is 7 s, and not 5.** Its slowest replies are the later ones of a burst, which wait for two requests. While all desks are full the lead also goes round, three or four times a minute, and a request then takes 4 s.
- **A queue in the network shows only after 5 s.** Its refusals still cost a step and a commit, at most once in 2 s for a session.
- **A batch holds 16 messages,** so a longer backlog shares no more.
- **Calls other than replies have no cap,** only their deadlines. A step may wait as long as it likes, so places for those could all be held for ever.
