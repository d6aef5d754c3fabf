# `newsday` on a machine that is too small for it

**The problem.** On one 32-thread machine (A) `newsday` has a p99 of 1.8 s. On another (B: an older processor without
IFMA, on a shared host) we had run only its warm-up since mending the jam of openings ([surge.md](surge.md)), and hoped
that the rest would follow. It did not. With the faults and the surge moved into the first 55 s, p99 was 37 s or worse
in all six runs, and the processors were never idle: sources took 16 cores, relays 8.4 and the intake 3.8.

The lab runs all 40,000 sources on the machine that it measures, so part of this is the lab's. But an overloaded
machine shows what the system does when it falls behind, and it did two things that it need not.

## The curve

Without IFMA every multiplication was done alone. With four at a time ([x25519-avx2.md](x25519-avx2.md)), on B,
alternately, in that shortened scenario:

| | sessions open when the warm-up ends | p50 | p99 |
| --- | --- | --- | --- |
| before (b0a4801) | 3,412, 5,122, 5,171 | infinite | infinite |
| after (ae0dc61) | 39,104, 39,231, 38,948 | 5.9, 3.5, 4.4 s | 24, 17.5, 20.7 s |

The first row is far worse than the 39,200 to 39,500 that we had measured for the same protocol on B before. Its host was
busier: these runs waited 190 to 800 s for its processors. Near its limit, a small change in the machine is a large one in
the result.

## A burst queued behind itself

What was left was mostly the surge, so we split each wait in three: until the intake spends a block, on the way, and the rest.
On 18 of A's threads with AVX2, which behave much like a busy B, a message in the surge waited 4.9 s at the median, though its
copies were 2.0 s on the way and its session was spending every 0.3 s.

An editor's messages to one source must keep their order, so each waited for the commit of the one before. That is harmless
while a commit takes 20 ms. When it takes 400 ms and messages come every 200, the twelfth waits for all the others, and each
still costs a commit, which is what made commits slow. `SendAll` (c7dd21a) lets the messages that are waiting share one, so
falling behind now lessens the work. The same commit has a late flush make up the trickle that it missed, and a source make one
envelope, not four, when the view has just changed.

| 18 threads of A, one run each | the surge's three slices of 5 s: p50 | p99 | blocks a message |
| --- | --- | --- | --- |
| before (6fec620) | 1.5, 4.9, 5.5 s | 7.8, 11.8, 9.5 s | 5.7 |
| after (c7dd21a) | 1.8, 2.5, 2.2 s | 5.4, 5.3, 4.2 s | 4.4 |

On B, alternately, in the shortened scenario with seeds 81 to 83, p99 was 2.06, 1.93 and 1.87 s before, and 1.94, 1.84 and 1.87 s
after, which is within the noise. B's host was quiet by then, and the commits were not slow. So the change helps only when the
machine is overloaded, and the evidence for that is the one pair above. (Each of the six left 21 to 53 items under way when its drain, cut to 15 s, ended.)

## Together

The whole of `newsday` on B, alternately, with seeds 51 to 53: p99 was 6.54, 7.24 and 5.64 s before (85cfd9d), and 1.79, 1.83
and 1.83 s after (c670d56). The network fell from 11.6 cores to 8.5, which still misses 8. We put most of that down to the curve.

## What we did not find

A peak. After the two changes the largest item in a source's profile is the comb, at 31%, and then nothing passes 8%. The
intake's is flatter still: system calls 30%, the scheduler 13%, etcd's apply 12%, the sessions 10%. An opening makes 129 blocks,
and cannot make fewer than about 118 if it is to fill a stock of 64 through a third of loss.

Putting off more of that filling would spare the first seconds of traffic, and leave a surge to find thin stocks. We left it.

**Wrong guesses.**

- That the 17 to 24 s of the first table was the system's figure on B. With the host quiet, much the same code gave 2 s.
- That mending the warm-up had mended the scenario. The measurement that would have told us was the one that we skipped.
- That the intake "gives way" between 40,000 and 60,000 sessions because of etcd alone. Those runs had this queue in them too,
  and have not been repeated.
