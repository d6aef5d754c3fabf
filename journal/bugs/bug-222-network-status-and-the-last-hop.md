# 222: `wick network status` did not see the last hop

It was what was left of [221](bug-221-healthy-with-the-last-hop-cut.md).

**How it showed.** With the last layer cut off from the desks, it said that all nodes work.

**Cause.** It has only the directory, and its own knock at each node. Neither said anything of the links from the last layer to a desk.

**Fix.** A desk says so in its report to the authorities, whenever its `/healthz` does. The status then calls it `cut off`, and fails. No source acts on it.

**Test.** `TestStatusFailsWhileTheLastHopIsCut` failed without that. It also sees the status succeed once the cut has healed.

**Cost.** No format changed: the word is four bytes of the nonce in the report's sealed contact (`TestAContactOpensWithOrWithoutItsMark`). The nonce keeps eight that depend on the address.
A cut and its end are an edition each, within the limit that reports already had.

**Tried, and undone.** A field of its own made the link version 3. Every source's program would have been too old, and no network could have been upgraded a node at a time (P70), which is worse than the bug.
To ask the desk itself fails when the same firewall keeps out the operator.

**Not built.** The desk could have left the view. But relays dial only the nodes in it, so it could not learn that the cut had healed, and its sources would take the cell to be gone.

**Attacked** on the real programs. With a firewall between the last layer and one desk of three, the status failed and named that desk after two minutes, and succeeded 12 s after the cut had healed. After one minute it still succeeded: a silent cut [takes up to 95 s](bug-221-healthy-with-the-last-hop-cut.md) to show.
Authorities, sources and a desk of the release before went on working. But its `wick` does not see the mark. Its gateways do not take the mark for news, so the status can be a beacon (five minutes) behind until they are upgraded.
By reading, a service could then also tell the two releases' gateways apart, by when they publish.

**Found by** a tester of the operator's tools, on the real programs.
