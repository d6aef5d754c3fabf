# 2841: `two-of-three-return` leaves a 5 MB upload unfinished, on seed 9312

**Open.** Nothing is lost. The upload is begun in the outage, and the run ends 71 s after the desks are started.

**The cause.** A source that is not `fast` sends 40 packets a second, so that pings cannot find it. In a trace the upload stayed at that rate, and never took the outage for congestion. It got about 76 KB/s through, reckoned from its packets, and so needs 66 s.
The desks serve after 4 s, of which 3 are the wait for the third, and take over its shards 2 s later. So it cannot end in time.

On four busy threads it lost 10 s more. All 2,000 stocks were under 42 s old, so every source gave first aid at once. Their process fell 7 s behind, and the upload took that for a queue on its link.

**A wrong guess:** that this storm was the cause. The shelf is now synced every 10 s, for 30, so only a stock of under 22 s is doubted. Sources then made 40% fewer blocks, in one run each. But the seed still fails on eight threads, with no source behind.
In `blackout` the disk was 62% busy at worst with that and the shorter log, and 54% without.

**To try.** Take over at once from a desk that a majority has started without. Spend fewer of an upload's packets on its margins.

**The test.** The scenario, with `--set seed=9312`.
