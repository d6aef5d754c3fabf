# What 200 machines showed

The figures are in [runs](runs.md). This is what we had not expected.

**Little changed.** With one relay to a machine, `newsday`'s p99 was 1.98 s against 1.8 on one machine. Each
packet crosses five real links on top of the lab's delay, the editors' requests cross two more, and the clocks
differed by up to 0.07 s, which the waits include.

**More intake nodes are not more capacity.** We guessed that five nodes would carry more than three, since each
owns fewer sessions. But every node applies every write, on one thread, and that is most likely what gives way: at 80,000
sessions the surge took 11 s at p99 with one node, 11 s with three and 14 s with five. Nodes buy survival. To
serve more, a service must run several clusters.

**Fewer relays are cheaper.** Thirty carried 80,000 sessions on 3.0 cores, where 150 took 5.0: a busy relay
unwraps and writes more at each wake-up. What 150 buy is that each one sees, and can lose, less.

**A lost machine at the worst moment** (an intake node, a gateway and four relays, five seconds into the surge)
cost a p99 of 4.5 s and broke no promise. The two intake nodes that were left reached 2,013 MiB, so size them for
half the sessions each, not a third.

**The lab's own disk was not safe.** The first `bad-disks` with real power cuts stopped for good. The lab had not synced
the copy that it keeps for `rollback`, so a cut emptied its files, and the lab then put those back. The node refused to
start on them, and after the next cut of all three the other two waited for it and said so, as they should. But it said
"another key" where it meant "damaged". Both are mended. The next run then reported 68 blocks held of 64. The record
showed 52: the lab had dated a power cut from a file's time, a few milliseconds before the dying node's last line, and so
counted that line's 16 blocks into its next life (7e521bc). The third run called two messages skipped. They were on
the disks: their owner had been partitioned before it heard that its commit had succeeded, so it never announced them. The
checker allowed for that only after a kill, so that run stands as a failure. Now the next owner announces them
([checker.md](checker.md)).

With that, and the checker's excuses gone, `bad-disks` ran five times on eight machines with three real partitions and three
real power cuts on top of its own faults. No promise was broken and nothing was undelivered.

**A new link was too narrow for a relay that reads once a tick.** `last-relay` on five machines resumed in 20.5 s at p99,
against a limit of 12. We had blamed its earlier near misses on the sources' CPU. But the samples showed the first layer
handling 8,000 packets a second, and the relay that had just come back only 550, on 3% of a core, for five seconds. That is
twenty packets a tick: one TCP window, which the kernel was slow to widen for a socket read so seldom. Loopback had hidden it. A
small test between two machines carried 3,500 to 4,300 packets a second of 7,290 offered, and all of them once the window began at
1 MiB (6a6b412). The same scenario and seed then gave 12.5 s, which is still a miss; one run each.

**Several small machines are a poor stand-in for one large one.** With all 150 relays on one machine of 8 cores,
each warm-up outran it ([surge.md](surge.md)), and sessions that opened late then got no traffic. That is what exposed
the stampede at each key change ([supply.md](supply.md)), which a larger machine would have hidden.
