# A takeover, timed from end to end

This is the first design. [quick-takeover.md](quick-takeover.md) has the present one.

**The problem.** When an intake node dies, its sessions must be served again within 4 s, and replies must flow
within two round trips more, which is 10 s in all. Only the store's part had been timed
([group-commit.md](group-commit.md)).

`scenarios/extra/takeover.toml` kills one of three nodes. At that instant editors write to a fifth of the
sources, nine in ten of whom have had no message before. The table follows those messages to the dead node's
sessions, in seconds from the kill. *Served* is the new owner's first `spent` line, and *arrived* is the `recv`.
Who led etcd was read from `wick cluster status` a few seconds before. All runs are of 9c63a61, on one
busy machine of 32 cores, and all exited 0.

| seed | sessions | killed | messages | served: slowest | arrived: p50 | p99 | slowest | after 10 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 10,000 | a follower | 689 | 2.60 | 3.32 | 4.70 | 12.3 | 1 |
| 2 | 10,000 | a follower | 696 | 2.41 | 3.13 | 4.46 | **35.7** | 3 |
| 3 | 10,000 | a follower | 616 | 2.59 | 3.33 | 4.66 | 10.2 | 1 |
| 4 | 2,000 | a follower | 149 | 2.19 | 2.97 | 3.97 | 10.4 | 1 |
| 5 | 2,000 | the leader | 138 | 2.13 | 2.91 | 4.19 | 6.0 | 0 |
| 6 | 2,000 | the leader | 124 | 2.26 | 3.15 | 4.82 | 10.6 | 1 |

Every session was served in time, and quiet sources fared no worse than the rest. But 7 replies of 2,412 took
over 10 s. In the four that we traced, the network had lost every copy of the first flight, and the repair came
7 s later, as it does with no takeover. The slowest lost 13 copies in a row, while its repairs grew smaller and
further apart. That made us suspect that neighbouring blocks die together. They do not seem to: over that run's 192,196
replies, runs of 1 to 10 losses were as frequent as independent losses of 34% predict (27,403, 9,042, 2,990, … 12, 4 and 1),
and the chance of some run of 13 or more was 8%. That it fell on this message is still poor luck, and we found no other cause.

**Not measured:** a paused or isolated node, a full 40,000 sessions, and separate machines.
