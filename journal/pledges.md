# A second fault, after a site has gone

[Absence notes](absence-notes.md) have replaced pledges. The code and the models that this entry names are in c2cae0f7.

**The problem** ([426](bugs/bug-426-two-of-three-wait-for-the-third.md)). A is gone for good. B is restarted, cleanly, and the cell stops until an operator steps in. That is the main risk in the days after a site is lost.
The guard must wait, since A and B may have committed something while C was cut off, and B's disk may be from before that. But that argument assumes that B and C do nothing between the two faults.

| option | |
| --- | --- |
| Remove A from the members after some seconds | It works by hand. But etcd cannot demote, so A comes back as a learner and copies the whole spool, after every long cut. A node that was only cut off is stopped. |
| Commit a record that A is out | B's disk can go back to before the record, so it is C's memory that counts anyway. It would also take a new level of the spool. |
| B tells C where its log ended, as it stops | It costs nothing, and does nothing for a crash. |
| A promise that runs out | It would bound the cost below, but a paused machine would then break it. The guard rests on no clock. |
| **Pledges, in memory** | Chosen. |

[cell-waits.md](cell-waits.md) has the rules that were changed later.

C asks B to drop all of A's messages. B does, commits a write, and answers. No write can now commit without C, so while C runs, B may start on its word, from a disk of any age. An empty or damaged one will not do, since a new member needs a majority to add it. A stays a member, and catches up from the log.
With five nodes, the witness asks both of the others.

## What it costs

B may deal with A again only once it has told C. So if A was only cut off, and C dies before A returns, then A and B wait for C, where before they served. No design avoids this: it is the same write that C could not rule out.

Hence when to ask. After a few seconds, a cut that moves from one node to the next would stop the cell, which it does not today. So C asks after a minute, or at once when B is being stopped, which costs nothing: B could not have started at all.

Two more cases cost nothing, and were added later:

- **A's machine refuses connections.** A has then stopped, and its own start would wait for C, pledge or no pledge. So the two pledge as soon as they miss it. They release each other while they answer A's first call, or a quick third fault would find a pledge that is no longer needed.
- **B is stopped before A has been missed,** which takes up to 2 s. B now waits until it has heard each node again, or misses it. That adds up to 0.1 s to every stop.

## What is left, and why

| | why no rule can serve |
| --- | --- |
| B crashes before it has pledged. | C holds and hears just what it would if A and B had committed a write, and B's disk had then gone back. |
| B and C are down at once. | The same, since either disk may be from before the pledge. |
| B's disk is empty. | C has every write, but B's vote is gone, and a new member needs a majority to add it. Forcing that through would be a third way past the guard. It may be possible, and was not tried. |
| A returns after C has died. | C may only be cut off, and would go on vouching for a log that lacks what A and B commit. |

The first and the last trade against each other, and the minute is where. Pledging at once for a silent A would close the first, but a fault in the network that moves from one desk to the next would then stop the cell.
One cause behind two cuts seems likelier than a crash in the very minute in which another site is lost. That is a judgement, and not a measurement.

The marked test killed B as soon as B and C served all shards. It now first waits, within its same ten seconds, for C to be a witness.

## The model

`model/pledge.pml` was written first. Any node may take any minority for absent at any time, and a release is two steps, which a new request can come between.

| nodes | entries | disks put back | states | in `make test` |
| --- | --- | --- | --- | --- |
| 3 | 3 | 1 | 383,284 | yes |
| 3 | 4 | 2 | 2,383,663 | no: two minutes |

The search for five nodes was stopped after 2.4 million states, with no fault found. It has not been run to its end.

Six planted bugs are each caught: nobody is shunned; no write follows the pledge; a restarted node does not take its pledge up again; the witness is not told; an old release ends a new pledge; and the witness goes on after hearing an absent node, which could then help to admit B with no pledge.

It has no terms, no entries that fail to commit and no changes of members. A testimony is void if the voters have changed, or a change waits to be applied, and only a Go test covers that.

With pledges asked for after 0.1 s, `TestRandomFaults` ran 18 rounds on three and five nodes (seed 7, 150 s). There were 26 witnesses, and none of 13,215 answers was lost or repeated.
With real programs, a message that was sent just after the restart was saved in 5 s. Before, it never was.

## Keeping the log for a node that is away

etcd kept 2,000 entries, half a minute of a full line. A desk that was killed for 25 s took 13.8 s to return, eight of them for the whole spool.

Now `trimLog` alone decides. While a voter is unheard, and for 30 s after, every node keeps the log from just before it went. It must be every node, since a return changes the leader.
It gives that up once the log is more to send than the spool, or passes 256 MiB, or ten minutes. The last keeps what has been deleted from lingering on a quiet line.

With all nodes there, 24 MiB is kept, where it was 96. A follower with a slow disk must not be sent the spool, so the leader also keeps what the slowest lacks.

## Two failures under the whole test suite

A node that was stopped a fifth of a second after its start left with no witness, and could not start again. It had heard nobody yet, and so did not know that it was one of a bare majority. It now waits for the first signs of life.
The test for that failed in eight runs of ten before, and in none of ten after.

`wick cluster replace` failed once in seven runs, after a site's loss: a test write of the removal took over six seconds.
An operator's order is now given up to three times, and removing a node that is already out succeeds.

**The likely cause was found later.** To drop a member, etcd waits for the goroutines that write to it, under a lock that all its sending needs. Heartbeats to a silent node fill the kernel's buffer after a while,
and that write then blocks for its five seconds. A removal in those seconds stops the cell, and an election follows. A test that jams those writes showed just that stack on both survivors.
The failed run left no stacks, so it is not proved to be the same. A node now hangs up on a member's streams before etcd drops it, and on all before etcd stops.
