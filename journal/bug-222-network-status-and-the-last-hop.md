# 222: `wick network status` did not see the last hop

It was what was left of [221](bug-221-healthy-with-the-last-hop-cut.md).

**How it showed.** With the last layer cut off from the desks, it said that all nodes work.

**Cause.** It has only the directory, and its own knock at each node. Neither said anything of the links from the last layer to a desk.

**Fix.** A desk says so in its report to the authorities, whenever its `/healthz` does. The status then calls it `cut off`, and fails. No source acts on it.

**Test.** `TestStatusFailsWhileTheLastHopIsCut` failed without that. It also sees the status succeed once the cut has healed.

**Cost.** A report has one more byte, so the link is now version 3, and version 2 is retired: no release spoke it. Earlier nodes and sources are told that they are too old, so a network from before must be restarted whole.
A cut and its end are an edition each, within the limit that reports already had.

**Not built.** The desk could have left the view. But relays dial only the nodes in it, so it could not learn that the cut had healed, and its sources would take the cell to be gone.

**Found by** a tester of the operator's tools, on the real programs.
