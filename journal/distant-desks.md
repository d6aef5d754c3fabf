# Why a confirmation takes 0.9 s between distant desks

**Open.** With desks 30, 60 and 80 ms apart, the desk confirms a reply in 0.28 s at the median and 0.91 s at p99 (one run, on nine machines). The aim is 0.4 s.
What follows is worked out from the code. None of it has been built or measured.

Call the desks A, B and C, with A to B 30 ms, A to C 60 and B to C 80. A node's group goes to the leader, which needs its nearest follower, and the news of the commit comes back.

| the leader | a group of A's takes, ms | of B's | of C's |
| --- | --- | --- | --- |
| A | 30 | 60 | 90 |
| B | 60 | 30 | 110 |
| C | 120 | 140 | 60 |

Syncs come on top, and the next group starts on a beat of 60 ms. So a node's cycle is about 120 ms at worst with A as the leader, and 180 with C.

A node has one group on its way, and a session one save. So a reply may wait for:

1. the call to the owner, up to 80 ms;
2. the session's last save, which itself waited for a group: two cycles;
3. its own group, which starts only if it is queued in time, and otherwise after one more: up to two cycles.

That is 0.8 s with C as the leader, near what was measured, and 0.56 s with A.

| option | worst case, reckoned | what it takes |
| --- | --- | --- |
| Pass the lead to the most central node | 0.56 s | Little: the calls that carry [vitals](sick-desks.md) can time each link, and the lead can already be passed. It needs a margin, or noise would move the lead. |
| And send a group on every beat, without waiting for the last | 0.38 s | Each group would expect the fence's next version. If one is lost in a change of leader, all that follow it fail, and must be sent again in order. |
| And let a session have two saves on their way | 0.23 s | The driver would have to hold back what each pass sends until its own save is done. |

So the first alone does not reach the aim, and the second changes the code that promise 4 rests on. Begin by recording which desk leads in a run, which the table above says should matter by a third.
