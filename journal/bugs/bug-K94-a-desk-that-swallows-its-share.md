# K94: a desk that the last layer could not reach swallowed its share of the packets

**Found by** the work on [sick desks](../sick-desks.md), which left it undone.

**How it showed.** With one desk of three behind a firewall, a third of all sources' packets were lost until someone acted.

**The cause.** The desk [says so in the view](bug-222-network-status-and-the-last-hop.md), but no source acted on that.

**The fix.** Such a node has a weight of 1 in the draw of a packet's last hop, and any other 32. It stays listed, so relays go on dialling it, and it sees its cure.
All sources go by the one view. A service could already move their packets, by taking a node out of it.

**Tried first.** No packets at all for a marked node, unless all are marked. But with no majority of the authorities a mark outlasts its cause, and the only unmarked node may be the one that then dies.

**The test.** `TestSourcesAvoidANodeThatTheLastLayerCannotReach`.

**The cost.** One packet in 65 is still lost in that case. A source of an earlier release loses its third, by which a service can tell that it is one.
