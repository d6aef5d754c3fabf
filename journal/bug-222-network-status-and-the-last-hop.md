# 222: `wick network status` does not see the last hop

**Open.** It is what is left of [221](bug-221-healthy-with-the-last-hop-cut.md).

**How it shows.** With the last layer cut off from the desks, it says that all nodes work.

**Cause.** It has only the directory, and its own knock at each node. Neither says anything of the links from the last layer to a desk.

**Ways to mend it,** neither of which has been built. A desk could say so in its report to the authorities. That is signed and goes to every source, so it takes a new version of the link.
Or it could leave the view. But relays dial only the nodes in it, so it could not learn that the cut had healed, and its sources would take the cell to be gone.

**Test.** `TestStatusFailsWhileTheLastHopIsCut`, which `make known-bugs` runs.

**Found by** a tester of the operator's tools, on the real programs.
