# 984: after some pairs of faults, a reply is later than it would be with no loops

An outage that most authorities' probes meet too is [mended](../recovery.md#2-an-outage-that-no-node-can-be-blamed-for). This page is of the others.

**Mended where no loop comes back,** [with K86](bug-K86-a-burst-takes-the-whole-stock.md), which has the new figures. Where the gateways pass nothing for long after the relays are back, one reply in 100 still waits one or two minutes. The rest of this page is from before.

It came with the fix for [405](bug-405-large-stock-and-dry-intake.md), and is what [982](bug-982-a-reserve-that-the-loops-hurried.md) and [983](bug-983-half-a-stock-kept-for-lost-loops.md) leave. Nothing is lost, and the wait is that of any [dry intake](bug-930-a-dry-intake-and-sound-relays.md).

**How it shows.** These are the seconds from the last fault's end, at the median and for one in 100. They are from the simulation, with 500 seeds and 10% loss a hop. Each fault's length varies by a quarter, and no view shows any. A long reply is 20 KB.

| the relays pass nothing | reply | no loops | now |
| --- | --- | --- | --- |
| for 30 s | short | 7, 14 | 4, 9 |
| | long | 14, 89 | 7, 15 |
| for 10 minutes | short | 38, 185 | 4, 10 |
| | long | 33, 199 | 7, 16 |
| for 90 s, and the gateways for 10 s more | short | 19, 80 | 4, 26 |
| | long | 37, 198 | 6, 46 |
| for 20 s, and the gateways for 40 s more | short | 10, 50 | **13, 63** |
| | long | 14, 118 | **35, 171** |
| four times, with only loops passing between | short | 12, 59 | 5, **113** |
| for 90 s, and from then on no loop comes back | short | 16, 70 | **37, 210** |
| for 10 s, and from then on no loop comes back | long | 13, 34 | **27, 164** |
| for 30 s, and from then on no loop comes back | long | 14, 89 | **39, 188** |
| for 10 s, and no loop has come back for 2 minutes | long | 13, 45 | 13, **86** |

**Cause.** A stock is finite, and the loops move its last tries: away from the time when loops are lost, to just after they come back. If a second fault ends at a time from which a try was moved, the reply waits for a probe.
Until it hears its source, a session cannot tell lost loops from an outage, nor returning loops from a way that is open to the end. So any such move loses in some case.

**What was tried.** A design that moves no try: keep nothing back for the loops, and when they return spend only the last four blocks, which the release before never did. It was as fast as no loops where none comes back, and for a long reply with late gateways. A short one took 11 s and 75 s there, and 21 s at the median when the relays flap.
But it gave up the gain when the gateways are 10 s late. And four blocks are all lost once in 75 times, so after the plain outage of ten minutes one short reply in 100 took 65 s. That is 405 again.
Rounds of only four copies while loops are lost did not save enough to mend that. Loops that any node of the cell may take in, and pass on, should mend the last four rows. They were not built.

**The loops are still the lesser evil.** Without them, one fault is enough for a wait of minutes, and promise 5 is about that very fault. With them it takes two that overlap, and the wait is about as long as that one fault's was. The last four rows also need a node that the last layer cannot reach, which the network's status reports.

**Test.** `TestALongReplyFollowsAShortOutageThoughNoLoopComesBack`.

**Found by** a tester of the fixes for 980 and 981, in the simulation.
