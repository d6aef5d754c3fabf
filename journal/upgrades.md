# An old node never meets a newer record

## The problem

A node that read a session's state of another version called it damaged, and ended the session for good. A source's program said to
erase its folder. The newsroom's records are JSON, so an old node would have read a newer one without complaint, and written it back
without the new fields. One rollback would have done all three.

## The spool

| option | |
| --- | --- |
| every record keeps the fields that it does not know | It saves the bytes, but not their meaning. An old node would keep "only these editors may see this", and show it to all. Every struct needs the machinery. |
| a version on every record, and an old node leaves newer ones alone | Those sessions stand still for as long as an old node owns their shard, so going back does not really work. |
| **one level for the spool, which the operator raises** | New code writes old forms until then, and old code cannot start afterwards. It is how Kafka, CockroachDB and etcd itself do it. |

Only the third was built. I began with a level byte on every value as well, and dropped it: behind the gate it has no reader,
and one bad bit in it would have made a damaged disk pass for a newer one, which is then never copied again.

**The race.** An operator finishes just as somebody starts the old program on one node. A survey of the nodes followed by a write
would let both succeed. So each node enters its newest level in the same record as the spool's, before it serves, and both sides
compare and swap. Either the finish fails or the node does.

**Three gates**, since each comes too late for something. A file beside the disk stops an old node before it parses etcd's files,
which a later etcd may have changed. The others' reports stop one with an old or empty disk before admission sets that disk aside.
The record itself catches a crash between the other two.

A release could still write a newer session too early, by mistake. The node then stops and says to upgrade. To skip only that session
would leave its shard never fully counted, and so closed to newcomers, with nothing but a line in a log.

Each cell has its own level, since cells share no consensus. The command looks at all of them before it changes any.

## Sources

**Links.** TLS refuses an unknown ALPN name with an alert, which anybody on the way can forge: a censor could tell sources to go
and fetch a program. So both ends offer `wick/none` last, and "nothing in common" arrives after the gateway has proved its key.

**Views and packets** have the link's version and none of their own. A byte in a packet would mark it on every hop.

**Hellos** carry the oldest version that the program speaks, and not the newest or a range, which would tell more of its release.
A mismatch is trouble and not an ending, because the service may be half way through going back.

**The tip line's** hello does carry the newest, since the newsroom must know what it may send without waiting a round trip. A
frame that the source does not know used to abort the session. It now stays on the stream for a later program.

## The test

With no second release yet, the second build is this one under an overlay, in which every value changes its form at the new level.
A build tag would have left a rehearsal in the product.

It checks 5,700 to 10,300 messages a run, and two controls make it fail. If the rehearsal writes its new form before the finish, the
old nodes do not come to serve on the way back. If the gates are taken out, the old node starts, and sources are told that
"the service no longer has this session", which is the fault that this began with.

The previous release is found as the last commit that changed one file. A hash in that file would not survive a rebase, and a
release cannot contain its own.

Samples of JSON records are filled by reflection, so a new field fails a test until it is given a version. That is stricter than
reading old samples, which a new field never breaks.
