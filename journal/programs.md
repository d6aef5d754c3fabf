# One program for each kind of trust

**The problem.** One program, `wick`, held the relay, the gateway, the authority, the operators' tools and the lab.
So a volunteer who ran a relay installed etcd, the newsroom and the attack kit too: 65 modules.

**What was done** (a9bddc5). `wick-node` is the network's three nodes, with its own `keygen` and `check`, so that a
volunteer needs nothing else. `wick-lab` is the lab, and `make dist` leaves it out. No package moved.

| program | modules beside Wick's own, at that commit |
| --- | --- |
| `wick-node` | 16 |
| `lanternpost` | 23 |
| `wick` | 51 |
| `lanternpost-desk` | 68 |

**What keeps it so.** `cmd/modules_test.go` holds each program to a list in `cmd/testdata`, so a new dependency is a line
in a review. A count alone would let one module be swapped for a worse one. The test also names the packages of our own
that each program must do without, since a list of modules cannot see those.

**What is left.** The source's program still links Prometheus and protobuf, because the client shares packages with the
nodes' loop. Parting those is a move of packages, and was not part of this cut.
