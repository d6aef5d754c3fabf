# 980: loops that came back early cost a session its whole stock

It came with the fix for [405](bug-405-large-stock-and-dry-intake.md).

**How it showed.** A layer was cut off for 25 s, and the last layer's links to the gateways for 10 s more, with no view to show it. Replies of 20 KB then took 20 s at the median of 24, and up to 47 s. The release before took 17 s, and up to 19.

**Cause.** Returning loops lifted the reserve, so a long reply spent every block at once. But no loop takes the link to a gateway.

**Fix.** They only make the reserve's next pair due. The same case then took 4 s at the median of 48. Three took 19, 32 and 44 s, since a reserve can still run out ([930](bug-930-a-dry-intake-and-sound-relays.md)).

**Test.** `TestLoopsThatComeBackEarlyDoNotCostTheWholeStock` failed without that. It has 40 seeds. It failed on seed 1852 until [982](bug-982-a-reserve-that-the-loops-hurried.md), and now passes on 2,000.

**Cost.** In the simulation, 20 KB arrives 1.6 s later after a plain outage of the relays, and a short reply no later.

**Attacked** in the simulation, with 30 cases of 500 seeds, and by the same case on the real programs. The slowest replies were still slower than with no loops. That was 982, and what is left is [984](bug-984-where-the-loops-are-worse-than-none.md).

**Found by** a tester of the fix for 405, in the simulation and then on the real programs.
