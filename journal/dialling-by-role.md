# Each role dials only the roles that it may

**Problem.** A desk that heard no majority of the authorities fetched the roster from every gateway, every 5 s (bug 1703). That was the fix of 1231: the authorities
refuse a node that is off the roster, so to a replaced desk "I have been replaced" and "the authorities are away" were the same silence. The lab counts any connection between a desk and a
gateway as a breach of promise 6, and it is right to. `no-quorum` at a scale of 0.15 made 432 such connections, and `site-lost` broke the promise in three runs of three.
Nothing in the code stood in that fix's way: the rule was a comment in `gossipPeers`.

**Options, on paper.**

| who tells a desk | why it lost or won |
| --- | --- |
| the authorities, to a key that was once on the roster | They would have to remember it across restarts and empty disks. And it does nothing for a desk that is cut from them, which must still hear of a new cell (1452). |
| the authorities' refusal itself | It needs no new message, but does not say who has the cell now. A slip in the roster would shut every editor out. |
| the last layer, which dials desks in an outage | It dials only those on the roster, and does not know that one desk alone is cut off. |
| **the first layer, which the desk dials already** | Chosen. Its relays hold the signed opinions, so they can withhold news but not forge it. They need remember nothing. |

**What was built.** A desk in an outage opens gossip links to up to twelve relays of the first layer, as relays do to gateways. Its ordinary view then follows the roster, so the second
follower, its timer and `learnCells` are gone. A relay sends a key that is off the roster the directory once, reads nothing, and hangs up after 2 s. All strangers together get 256 KiB a second.
A flood at all twelve relays can so keep a replaced desk from learning. That desk then counts as cut off, and still learns from its archive.

A node's `link.Endpoint` dials nobody until its role gives it a rule, by the peer's key and its tier in the view (`agent/dialling.go`, and `mayDial` in the authority). The faulty fix had made an endpoint of its
own, so `TestNoServerDialsButByItsRolesEndpoint` also lists the only files of the servers that may make one, change a rule, or act as a source.
A source's endpoint has no rule: it is given only gateways from the network file, and the lab's judge watches that.

**A wrong guess.** That the authorities had to be changed. An older test, of a desk that is cut from them, showed that they cannot be the only way, and then they were not needed at all.

**Tests.** `TestAReplacedNodeLearnsOfItWithNoAuthorityAndDialsNoGateway` failed before, on its dials to both gateways. `TestEachRoleOpensSocketsOnlyToTheRolesThatItMay` and `TestAnAuthorityDialsOnlyAuthoritiesAndGateways` have the rules.

**Runs,** one each, on three cores.

| scenario | before | after |
| --- | --- | --- |
| `no-quorum`, scale 0.15 | promise 6 broken; p99 26.5 s | every promise held; p99 25.6 s, of which the layer's outage is 20 |
| `wipe-and-crash` | promise 6 broken; p99 21.8 s | every promise held; p99 19.5 s |
| `flapping-site` | promise 6 broken; p99 8.4 s, slowest 28 | every promise held; p99 8.0 s and slowest 33, which still miss its limits of 6 and 20 |
