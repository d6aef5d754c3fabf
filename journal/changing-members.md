# Old disks and changing members

Testing from the outside lost 20 of 20 acknowledged tips on 817f1e4, twice. Two disks from the middle of a `replace` listed only each other as
voters, elected a leader, and then "admitted" the node with the tips by emptying it. Three disks from before a cluster grew did the same.
[The guard](old-disks.md) waited for every voter, but took the list of voters from the disks that it distrusted. Our own soak and the check had both
kept the members fixed.

## Whom to wait for

| who is waited for | what happens |
| --- | --- |
| the voters, as on 817f1e4 | One old disk is enough to lose a write: a lone node, copied while its first newcomer was a learner. |
| the learners too | A disk from between `add` and the newcomer's start has no member for it. |
| the invited too | A disk from before `add` has nothing. |
| everyone's `peers` too | A stale list names a dead node, and would block every cold start. So a removal is recorded, and excuses it. |
| whoever calls too | What we built. It leaves the case below. |

Each of the first four rows is a bug that the model can plant. The price is that a node which was invited and never started blocks a cold start,
since the disks cannot tell it from one that joined a moment after they were copied. `status` warns of it beforehand.

## The case that cannot be prevented

If no disk at hand and no file names a node, and it is silent, nothing tells this cluster from one that never grew. We weighed:

- *Keep the members somewhere else.* A file beside the spool goes back with the same snapshot. The authorities' roster lists identities, which need not be members.
- *Refuse `add` until every file lists the newcomer.* A node that is down cannot show its file, and a file can go back too.
- *Always listen for half a minute.* That would be six times the outage in `blackout`.
- *Listen only when in doubt.* Built. A node stamps its disk once a second. If a disk is empty, or its stamp was changed later than it says (a copy), or all
  stamps are ten minutes old, the nodes listen for as long as they were down, up to 30 s. With the finding's five nodes, stale `peers` and two machines that boot 5 s
  late, this alone is what keeps the tips. It is a guess about boot times and no guarantee, and it costs 30 s after a long power cut.

So two histories can still arise, and must be noticed. Comparing members' IDs fails if the wrong history is the shorter, and comparing raft's terms fails because
both sides use the same numbers and the log is compacted. Instead each cold start writes a random *mark*. A copy that has passed a mark's revision without
it is on another history. Both sides then stop. We chose that over letting the longer side win, since each has acknowledged something and Wick cannot know which matters.
Marks are sealed like values: unsealed, one bad bit in one would have looked like a second history, and stopped the cluster.

A restore is a new cluster, whose log starts short. Two disks from before it are a majority of the old one, and have the longer log, so `status` used to point
`salvage` at them. A backup now carries the IDs of the clusters that it comes from. Such a disk is known to be old only once every node has joined the new cluster.
Until then it may be the restore that is the mistake.

## A bar, in place of taking turns

Starting exactly a majority, best first, assumed that all count majorities alike. Two old disks among three running nodes of five are a majority of the three
that they remember. Now every node reports its log, running or not, and one that makes a cold start votes only for a log as advanced as the best.
All start at once. A disk from when its node was alone can now help to elect a better one, where before the cluster needed `salvage`.

In `blackout` at a quarter of its size, on a machine with ten times more work than cores, two nodes served 2.5 s after the first began to wait, and the third after 5.4 s.
The scenario's own limits were missed in that run (p99 23.6 s), and there was no run of the old code beside it.

## The model

`model/guard.pml` runs a fixed script of changes, while nodes stop, start, fall out of reach, and have disks emptied or put back to any moment.

| script | disks spoiled | states | in `make test` |
| --- | --- | --- | --- |
| one node grows to three | 3 | 370,632 | yes |
| three shrink to one | 3 | 97,281 | yes |
| a node rejoins under a new ID | 3 | 157,124 | yes |
| `replace` | 1 | 390,537 | yes |
| `replace` | 3 | 6,556,015 | no: a minute |
| three grow to five | 1 | 25,180,847 | no: 18 minutes on a busy machine |

It was written after the first version of the rules (bacd3ae), and failed that on three of its first four scripts. We had left out the logs of nodes that were not members,
taking them for removed. But a log can be ahead of what any disk knows to be committed, its own node's addition included. Now every log counts, which is also simpler.
Nine planted bugs are each caught.

It trusts raft, and so has no terms, no entries that fail to commit, and no votes that a disk forgot. A survey is one step. It has no restores, marks or damage,
which only Go tests cover, and it leaves out the case that cannot be prevented.

The check then found two wrong messages that the model could not: an empty node took disks from either side of a restore for two histories, and a removed
node that was started again made `status` fail. It also stopped catching its two planted guard bugs, because the listening outlasted its short faults, so they now switch that off too.

## Damage

etcd has no checksum on its database. One flipped bit stopped the desk with the advice to restore a backup, while two good copies were running.
Now a start opens every value. That took 1.2 to 1.4 s for 600,000 records in 486 MiB on a badly overloaded machine, and reading the log took 1.0 to 1.5 s, so the two
now run side by side. A damaged disk is not an empty one: with no leader, it is passed over only if its log is no further on.

Not caught: a bad bit in the key of a deletion, or in the table of shards, which are not sealed; and one that a leader passes on in a snapshot, until the next start or backup.

Whatever is replaced is moved aside, even when the leader must have all of it, because that argument is the one that failed. The cost is room, and that
deleted conversations outlive their deletion there until an operator erases the folder.
