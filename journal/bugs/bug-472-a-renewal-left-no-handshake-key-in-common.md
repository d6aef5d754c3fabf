# 472: a renewal left old and new desks with no handshake key in common

**Found by** a tester of the operator's tools, by reading, and shown by another on the real programs.

**How it showed.** The main folder had signed seven times since a further cell was added. With two of that cell's three desks renewed, seven of eight new sources were still waiting after 45 s, and `/healthz` was green.
With eight cells, every renewal would do so until its last desk had restarted.

**The cause.** Sources use the earliest key that a cell shows, and a file had the last eight. But all folders take their issues from one count.

**The fix.** A file has the last 1,024, which is enough for every cell that there can be. Earlier programs read it.

**The test** is `TestARenewedNodeWorksBesideAnEarlierOneHoweverManyCellsHaveRenewed`.

**The cost.** The file grows by a key at each issue. A stolen one opens recorded hellos from further back, though none from before a revocation, and still no session.
