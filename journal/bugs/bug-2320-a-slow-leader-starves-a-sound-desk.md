# 2320: while two desks have very slow disks, the third's writes are not saved

**Found by** `very-slow-disks`, in which two desks of three take 1.5 s for each sync. Its p99 was 22 s, against a limit of 8. Nothing was lost.

**The cause.** A node sends and answers nothing while it syncs. That outlasted raft's timeouts, and the sound desk's tries, which went by its own disk.

**The fix.** Signs of life carry each node's sync time. While every majority has a slow disk, raft's clock runs slowly, and tries and rounds go by that disk. One slow leader is replaced as before, and so is one that hangs.

| | p99; slowest, s | |
| --- | --- | --- |
| that alone | 8.11; 9.3 | seed 132. Half of the editors' next requests just missed a round |
| and a group leaves right after an answer | 17.9; 21.2 | seed 132. The slow follower was left out, and then lagged by rounds |
| and a follower has two of the majority's syncs | 7.90; 9.7, 7.42; 10.6, and 6.91; 8.4 | seeds 8411 to 8413 |

So the limit is met, with little to spare: a conversation's request can wait two rounds for the last, and take two itself.

**The tests.** `TestTwoVerySlowDisksCostAWriteTheirDelayAndNoElection` and `TestTwoVerySlowDisksElectALeaderWhenTheSoundNodeIsLost` fail without the first mend. No test fails without the other two.

**The cost.** With slow disks a round has a tenth of a sync to spare, for a thirty-second, and a leader that stalls keeps the lead for four syncs or more.
