# Confirming a reply between distant desks

**The problem.** With desks 30, 60 and 80 ms apart, the desk confirmed a reply in 0.28 s at the median and 0.91 s at p99 (one run at full size, on nine machines). The aim is 0.4 s.

Call the desks A, B and C, with A to B 30 ms, A to C 60 and B to C 80. A node's group goes to the leader, which needs its nearest follower, and the news of the commit comes back.

| the leader | a group of A's takes, ms | of B's | of C's |
| --- | --- | --- | --- |
| A | 30 | 60 | 90 |
| B | 60 | 30 | 110 |
| C | 120 | 140 | 60 |

The call to the owner adds up to 80 ms. An editor has one request under way for a conversation, so a message in a burst waits for up to two. That makes a floor of 0.34 s for the worst case, before any sync.
On top of it came a wait for the node's last group, for the session's last save, and for a beat of 60 ms.

## What each change gave

`three-sites` with a tenth of its traffic, 1,500 sessions and 60 s, four runs side by side on seven threads of a busy machine. Each figure is one run of about 3,200 replies, on seed 102, and then 103.

| | median, s | p99, s | the cell's cores |
| --- | --- | --- | --- |
| before | 0.33 | 0.88 | 0.42 |
| several groups in flight, and a central leader | 0.17 | 0.45 | 0.47 |
| and a step overlaps its session's save | 0.18 | 0.43 | 0.47 |
| and a beat of 30 ms | 0.14 | 0.38 | 0.53 |
| **or of 20 ms** | **0.13, 0.14** | **0.37, 0.39** | 0.52 |
| the same without the overlap | 0.16, 0.15 | 0.41, 0.41 | 0.52 |

The first two were not measured apart. The table above gives the leader's place 20 to 50 ms of each commit.
The quicker beat costs a twentieth of a core, so only cells with a round trip of 10 ms or more have it.

## Several groups in flight

Each version of the fence admits exactly one group, which never changes once it is formed. So no order of arrival can do harm: a group that overtakes another is refused, and the window is sent again from its oldest.

| for a window that has been refused | |
| --- | --- |
| Merge it into one group. | Wrong: a late copy of the first could take that version, and the rest would pass for saved. |
| Send each again once the one before is answered. | On paper. Ten groups at 160 ms would follow every change of leader. |
| **Send them all again, 5 ms apart.** | Chosen. |

`model/fence.pml` has five groups, three in flight, and any copy arriving at any time. It passes in about 20,000 states, and catches five planted bugs.
One of those is easy to write: the answer to a second copy gives the revision of the fence's *latest* write. If a group could follow a hand-over, a former owner would read its shard at a revision that has the next owner's writes. So none does until the hand-over is saved.

## A second write for a session

Any number of passes in flight would have changed what every rule of a session may assume. Instead a pass may make one more flush, with no packets and no handler, and only for a step that someone waits for.
A commit that the spool refuses for lack of room used to be reported later, so a second could have been saved behind it. `Commit` now returns that refusal itself.

## The leader's place

The calls that carry [vitals](sick-desks.md) time each link, and each node offers what the farthest node's commits would take under it.
The seeded test found two faults in the first rule. The lead went to the first node that offered, and then on to the best. And a new leader handed it straight back to a slow node, whose offer it had yet to see withdrawn. `site-lost` found a third: the new leader tried to pass the lead to the desk that had just gone, which holds writes up.
A leader now waits 4 s, which is longer than an offer lasts.
