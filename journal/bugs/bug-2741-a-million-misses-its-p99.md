# 2741: `crowd-dozing` misses its p99 when a desk dies in the surge

**Found by** its one full run, at 821aa87d: see [a million sessions](../a-million.md#why-the-slowest-were-slowest).

**How it showed.** The p99 was 3.58 s against 2.3, and 2.08 outside the surge.

**The cause.** The takeover came 1.2 s after the kill, while the host was taking most of a survivor's machine. Another cell kept taking back a desk on a starved machine. The share of each is not known.

**The fix,** for both causes. A survivor whose call to a desk is refused misses that desk at once, however patient late signs have made it. A majority must still agree.
And a starved desk [stays out until it is level with the others](../one-verdict.md). A desk that vanishes with its machine refuses nothing, so starved survivors still give it up to 2 s.

**The test.** `TestARefusedConnectionNeedsNoPatienceButStillAMajority`. The scenario needs a cluster and has not been run again, so the bug stays listed.
