# 981: a node that the last layer could not reach waited for loops that never came

It came with the fix for [405](bug-405-large-stock-and-dry-intake.md).

**How it showed.** Such a node goes on serving, since the others pass its packets on. In the simulation, a second outage of 30 s then held up a short reply for 35 s at the median, and 211 s for one in 100. With no loops it was 11 s and 13 s.

**Cause.** To its lookout the way was closed for good. So sessions kept half their stocks, and only a probe could free them.

**Fix.** A session that has heard its source since the way closed does not go by the lookout. That reply now takes 11 s and 53 s.

**Test.** `TestASourceThatIsHeardWhileLoopsAreLostIsNotKeptWaitingForThem` failed without that.

**Cost.** None was seen. A session that has not heard its source since then still waits for a probe.

**On the real programs** it was not clearly shown. With two desks of three cut off and a second outage of 10 s, one reply of 32 took 44 s. None took over 12 s with the fix, or with the release before.

**Attacked** in the simulation, and on the real programs. The fix helps only a session that hears its source after the way has closed. The 53 s came from those that had not, and if both faults begin together none has. That was [983](bug-983-half-a-stock-kept-for-lost-loops.md), and what is left is [984](bug-984-where-the-loops-are-worse-than-none.md).

**Found by** a tester of the fix for 405, in the simulation.
