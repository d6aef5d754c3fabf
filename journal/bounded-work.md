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
