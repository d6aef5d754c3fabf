# 321: a stranger's half-hour (open)

**How it showed.** Half an hour of attack took one desk to over 2,500 MiB, and the attack on three desks has no verdict. A stranger can also take every seat, and fill the bucket.

**The cause.** Nothing tells one stranger from a crowd, a session that talks never makes way for a newcomer, and nothing rations a bucket. Where the memory goes was not traced.

**Mended in part, by arithmetic.** A lone node now leaves twice `memory_mib` out when it works out its default `admit`, so one with under 4 GiB has fewer seats: `TestAStrangerInEverySeatOfALoneNodeFitsItsMachine`.
That rests on the one figure above.

**`half-hour` again (d3680e4e): it missed, on a starved machine, and did not finish.** Other work kept the load of its 32 cores between 125 and 275. It was stopped in its 26th minute, among the documents, when it had used the 8 GB of disk that it was allowed.
No desk died, and no step failed. But desks took each other for dead again and again (89 lines in their logs, up to two for each time), editors' requests failed meanwhile, and a reply's p99 was under its 3 s in only two of thirteen tricks, and 97 s in the worst.
This run cannot say how much of that was the stranger's doing. A quieter one had at least three such takeovers.
The same tricks cut to ten minutes, at a load of 50 to 100, gave 8 such lines and 1,728 MiB. The p99 was under 3 s in six of twelve tricks, and 7.1 s in the worst. That too was stopped for want of disk, before its purge.

**And again (ccaa33d6): it ran through all its tricks, and failed.** For its first twenty minutes the machine's load was 20 to 80. Through eight tricks a reply's p99 was 2.1 to 3.5 s, and no desk passed 2,191 MiB.
Then the whole test suite was started beside it, on the same disk. In the next five tricks the p99 was 7 to 101 s, and the sessions that were served fell from 48,000 to 2,700; both came back. In all, 5,426 editors' messages were answered with a 503,
26 newcomers and 5 returns timed out. The attack waits for refused messages too, so it gave up before its purge, and does not show whether every confirmed one arrived. Nor can it say whether the stranger or the neighbour did the harm.

**Where the memory goes.** The peak was 2,472 MiB, among the takeovers that came as sessions were being filled with reply blocks. It is not the mapped spool: that desk had 2,245 MiB of its own. The largest live heap that was sampled, 1,435 MiB, had no one cause:
290 of stocks, 187 of streams, 141 of copied bytes, 112 of etcd's messages, 92 on their way to the shelf, 72 of etcd's index, and 64 for a guess at a sign-in.

**A price for a small service's seats was tried, and lost.** With the first 100 seats free, and not 4,000, one simulated core filled 3,000 seats in 6 minutes and eight in 4, where it takes 7 s now. 500 seats lasted about a minute.
So it would pass the marked test, which looks for 20 s, and keep no stranger out. And of an honest crowd at 2,000 seats, 350 fewer were seated after 30 s, the last at 25 bits, while those beyond the limit had not been told.
To let newcomers displace strangers that talk would let a flood displace real sources too. For the bucket no fix was tried.

**The tests,** both marked: `TestOneStrangerCannotKeepNewcomersOutOfASmallService`, and `TestASmallDeskKeepsWithinItsMemoryUnderAHalfHoursAttack` under `make known-bugs`. The bucket has none.

**Found by** the outside review of 2100203, where it looked at the project's own admissions.
