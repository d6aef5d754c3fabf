# Old and empty disks

Raft assumes that a member remembers what it acknowledged. Let one node be behind, and the other two
acknowledge a write and die. If one of those returns with an older disk, it and the laggard are a
majority, and elect a leader without the write. With the guard's wait taken out,
`TestTheOnlyCopyIsWaitedFor` lost acknowledged writes in 5 of 6 runs. (In the sixth the laggard had been
paused, not killed, and presumably caught up from its own socket buffers.)

No node can tell that its disk is old, so every start is treated as if it were. The rule is at the top
of `internal/service/store/replica/guard.go`. The starting design had it as a central script. These are the changes
that it needed in order to run on each node with no coordinator. Starting one at a time, and trusting the disks' list of voters,
were later found unsafe when the members change: [changing-members](changing-members.md) has what replaced them.

**"Start the most advanced majority" is not safe if a node is still running.** Say the laggard never
stopped. Start the best two logs beside it, and the second best, which was rolled back, can be elected
with the laggard's vote alone. So the waiting nodes start one at a time, best first, until *exactly* a
majority runs, those already running included. Every vote is then needed, and the best log's is among
them. This also means that no running node has to be stopped, or to have its log read.

**Creating a cluster writes a log.** The alternative was a marker file that lets etcd bootstrap, and
then a first start is a case of its own, with its own crashes. A created disk is simply a very old one,
so running `create` again on a wiped node by mistake is a rollback, which the guard handles.

**A disk can be older than its member.** A node that is wiped gets a new ID. If it is then rolled back
to before the wipe, its disk is that of a member who was removed. So the leader, not the disk, says who
a node is, and such a disk is treated as empty.

**A disk can be from before the cluster grew**, when its node was a majority by itself. A node that
finds itself alone therefore waits for the peers in its file as well.

**An old disk has no vote until it has caught up.** At first it had one, on the argument that it is let
in only after the others have committed without it, so that any majority includes a node that has
everything. The argument assumes that the node counts majorities as the others do. A disk from when its
node was alone does not: let in to the cluster that had since grown, it elected itself, in 4 runs of 4
(`TestADiskFromBeforeTheClusterGrew`). Now the leader names a *floor*, a write that it committed after the
node came back. Until the node has that, its raft gets no ticks and no requests for votes
(`internal/service/store/replica/catchup.go`). The other ways that we weighed, on paper only:

- *Make it a learner at every restart.* etcd cannot demote a voter, so each restart would copy the whole spool.
- *Let it vote, but only for a log that has reached the floor.* That is safe, and rides out the loss of the
  leader in mid catch-up. But it is again a vote from a node that is behind, and again rests on an argument.

If the leader is lost first, and the rest cannot elect another, the node stops etcd after two seconds and
goes back to the guard. It must stop, because only then is the log that it shows the others the log that it has.

**A forgotten vote cannot be counted twice.** Say the node voted for C and its disk forgot. The floor is
committed in a new term, by a majority without the node. Any majority for C includes one of those. If it is
asked after it has the floor, it refuses, because C's log lacks that. If it voted before, then C's term is
no later than the floor's, which already has its leader, and the node will hear of no earlier term.

**One vote must come before catching up.** When no majority runs, there is no leader to catch up from. The
nodes that start then have compared all the logs, and can elect only one that is as advanced as the best.
None answers before it has caught up.

**Overruling the wait is a restore.** A flag that starts a minority would keep the cluster's identity,
and with it saved blocks that may since have been spent. `salvage` makes a backup from one disk, and a
restore always begins a new era, in which those blocks are not used.

The cost is availability. If a second of three nodes stops while one is down, or has not yet caught up, the
cluster waits for all three, although two disks are probably fine. A counter kept off the disk could tell; we have
nowhere to keep one. Each return of a node also moves the leader, which delays commits briefly.

`TestRandomFaults` pauses, kills, wipes and rolls back any nodes at overlapping times, with at most a
minority of disks spoiled at once, under a load that checks every answer. Seeds 1 to 3, on three nodes
and on five, 150 s each, at 08642c9 but with groups every 10 ms: 91 rounds, 126,335 answers, none
repeated or lost, and no node stuck. Run again after 8a6f1e6, they gave 88 rounds and 114,885 answers,
with the same result, and again with the floor (7044ba5): 88 rounds and 98,803 answers. These are SIGKILLs, which keep unsynced writes; they say nothing
about a real loss of power.

## etcd's network

All of a node's traffic should go through one authenticated port, and through sockets that the lab can
cut. etcd lets an embedder serve its handlers, but has no setting for a dialer, and wants TLS keys in
files. A local proxy for each peer fails because a member's URL is replicated, so nodes on one machine
would all dial the same proxy. A fork is too much to keep up for three lines. So `carry` finds etcd's
three HTTP clients by reflection, and registers our transport with each through `net/http`'s own hook.
Members' URLs point at port zero: should a later etcd gain a fourth client, it will fail, not leak. If
the fields move, the node refuses to start and every test fails.

etcd's quota is off, against the starting design. Past it etcd refuses every put, the fence's too, so
nothing could be deleted to make room. The store keeps the cap itself.
