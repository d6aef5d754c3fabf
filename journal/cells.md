# Cells

At 80,000 sessions one cluster's p99 was 12.7 s, and more nodes did not help, since every node applies every commit. In a prototype, eight etcd clusters did
eight times the work of one. So an address is now served by independent clusters, its *cells* (9e347cb, a321517). This entry is the transport's half.
Only the choices with figures were compared by running them. The rest were argued.

## Sessions never move

Moving a session between two clusters that share no consensus is a distributed commit, and promise 2 would rest on it. A hash ring would move sessions
whenever a cell is added. So the source draws a cell, and the ID names it. Nothing has to look a session up. The price is that a closed cell empties only as fast as
conversations are deleted.

The source draws, and not a front tier, because a tier that forwards all packets would be the next bottleneck. The price is that the last layer sees the cell
([threat model](../docs/threat-model.md#cells)).

We first made the ID's last byte the cell. That was wrong twice within ten minutes. The lab chose the sessions to audit by that byte, and so audited all of them.
And attacks that forge hellos were dropped as misrouted, 255 times in 256, and so passed without attacking anything. Now cell 0's IDs are the plain hash,
and the others end in a mark and a number (d6735f3). Those keep 104 bits of hash.

## Who says that a cell takes newcomers

| where it is kept | what happens |
| --- | --- |
| in the roster | Closing a cell needs the authorities' operators, and overload could not be said at all. |
| nowhere: a cell just refuses | It is right, and is still the fallback. But each full cell costs a newcomer a round trip, and work for a cell that is already short. |
| in the node's heartbeat, signed by the authorities | Built. A change wakes every source, so it is held to the rate that restarts already are, and a lone cell never says that it is full. |

The operator's order is a byte of the seats' ledger. Every new session first raises a count there, so `retire` finds the cell empty and shuts it in one swap.
With a key of its own, a hello could pass between the two. The first `retire` returned as soon as that swap was saved. The test then stopped the node, as
the command told it to, before a heartbeat had carried the news, and the other cell took it for down for good. Now the command waits for the view.

## How long a newcomer loses

100 sources dialled over four seconds, at holds of 450 ms and 10% loss a hop, with two cells of three nodes and three real authorities. Halfway through, one cell was struck.
All ran in one process on a busy machine, once each. The times are seconds until `Dial` returned, for all 100.

| the cell | median | p90 | slowest |
| --- | --- | --- | --- |
| was left alone | 3.6 | 5.5 | 11.9 |
| stopped | 3.9 | 5.2 | 10.3 |
| lost its majority | 5.5 | 11.5 | 13.9 |
| stopped, while the authorities had no majority | 7.2 | 21.9 | 36.0 |

The last row is the 15 s that a source waits on a cell which is listed and silent. A shorter wait would have a crowd in a jammed network start its handshakes again.

A cell that lost its majority first cost 34 s, in a test whose stand-in authority evicts no node that is connected. The source waited its 15 s, took the silence for a jam
in the network, and then greeted the next cell at its slowest rate. Now a move forgets the jam, and a node that has saved nothing for 2 s reports that its cell is full.
The same test takes 4.7 s.

A source may move even after a welcome, or a cell that died in that round trip would hold it for good. So early bytes can reach two cells. They already had to be safe to repeat.

## How cells find each other

| option | why not |
| --- | --- |
| a list in every node's file | Adding a cell would mean editing and restarting every node. |
| cluster addresses in the roster | It publishes private addresses, and is a second place to keep them right. |
| calls over the mixing port | That port opens only once the store has started, which is just when `status` has most to say. |
| the address, sealed, in the node's report | Built. There is nothing to set up, and the calls use the channel that the store already has. |

A call goes to any node of the other cell, which passes it to the owner. To know owners across cells would save a hop, and need every cell to follow every other's takeovers.
On loopback the hop does not show: 300 calls took a median of 24.8 ms in the caller's own cell, and 24.7 in another, nearly all of it the group commit.

A frozen node neither answers nor hangs up. The view would drop it in 3 s. Sending every slow request to a second node would be quicker, but doubles the load of a cell that is slow
because of its load. So a request that has waited 0.2 s has its node pinged, and goes on to the next only if that fails. With one node of three swallowing all that was sent to it, the
slowest of 300 calls took 0.70 s, and the p90 was 50 ms.

## Keeping cells apart

[The guard](changing-members.md) admits an invited node with an empty disk, and sets aside a disk that it takes for superseded. One wrong `peers` line could so have made a node of one cell a member of
another. We could have written the cell's number on the disk, in the backup and in every report, and compared it in each rule. That is many checks, and a new model to run.
Instead each cell's store key is derived from its number. A foreign peer fails the TLS handshake, a foreign disk the key check, and a foreign backup its first frame, all by
code that was there and tested. The guard is unchanged. The price is vaguer errors: a foreign peer is only a node that does not answer.

That leaves two clusters given the same number, which have the same key. Each would tell the other's sources that their sessions are unknown, which ends them. So before it serves, a node asks any
working node of its cell that is not in its `peers` for its cluster's ID. This is a check and no proof: it misses two clusters that start at the same moment, or cannot reach each other.

## One restore for all

A restore writes to a disk, so it used to run on that disk's machine. For many cells it is now sent to a node that is running with an empty folder, and only if all
that node's peers show empty folders too. A cell with any data is left alone, so the command can be given the whole backup when one cell is lost. A backup that lacks a cell
goes to another name: the likeliest time to make one is just after that cell has died, when the last whole backup is all that is left of it.

With every node a real process, we followed the runbook: added a cell to a running line, froze it with SIGSTOP, killed and wiped both cells, and restored them with one command.
At holds of 100 ms, ten new sources fetched a page in 2.0 s, and in 4.3 s when they began as the cell froze. The spools were nearly empty.

## Not done

A cell that is taken off the roster before it is retired is simply gone for the others, and calls to its sessions get `ErrNoSession`. Remembering it would need a way to forget it.
Newcomers are spread evenly and not by size, so a new cell takes its share of arrivals and no more, until the others are full or closed.
