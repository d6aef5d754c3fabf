# 1274: an intake node's memory still rises after an hour

**Found by** `long-day` at three tenths, seed 4150, in [the refused work](../refused-work.md).

**How it showed.** Its peak rose by some 25 MiB in each ten minutes after the twentieth. No limit was passed.

**The cause.** Not known. It may be only the spool's growth, which was not sampled.

**A second look,** at 821aa87d: 35 minutes of 1,000 sessions, with a fifth of `long-day`'s chat, three tenths of its churn, and folding after a minute. **Its two cores were overloaded,** with a median reply of 6.9 s and standstills in its last five minutes, so backlogs may be what rose.
No promise was broken. One upload of the 181,469 items counted as undelivered: it was acknowledged during a run of takeovers, and read back whole, but no desk had recorded its arrival. We did not find why.

| minute | 5 | 10 | 15 | 20 | 25 | 30 |
| --- | --- | --- | --- | --- | --- | --- |
| live heap, MB, the mean of three desks | 62 | 55 | 61 | 67 | 65 | 74 |
| a desk's folder, MB, the median | 120 | 120 | 143 | 166 | 164 | 207 |

So both still rose. From the tenth minute to the twenty-fifth, raft's entries and etcd's index grew most, but both also fell at times. Nothing of ours stood out of the profiles' noise.

**Not mended.** Run it for longer, with a finer heap profile.

**The test.** None.
