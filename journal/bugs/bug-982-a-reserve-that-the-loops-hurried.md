# 982: the loops hurried the reserve, which was gone before the gateways were back

It came with the fix for [405](bug-405-large-stock-and-dry-intake.md), and [980](bug-980-loops-that-came-back-early.md) left it.

**How it showed.** In the simulation the relays passed nothing for about 20 s, and the gateways for 10 s more. One reply of 20 KB in 100 then took 155 s, against 48 s with no loops.

**Cause.** A long reply has spent all but its reserve before the way closes. Returning loops start the back-off again, so the two or three pairs that are left go 4 s apart. The session then kept its last four blocks, and waited for a probe. On seed 1852 of 980's test, both pairs went within the 6 s.

**Fix.** After the loops are back it keeps only half of those last blocks, which is one more pair. The case now takes 6 s at the median, and 34 s for one in 100. With no loops it is 11 s and 48 s.

**Test.** `TestAPairIsLeftForGatewaysThatComeBackLate` failed without it. Run on more than its 40 seeds, it first fails on seed 1463, where only two pairs are left even so: that is [984](bug-984-where-the-loops-are-worse-than-none.md).
On the real programs, 980's case took 3 s at the median of 24, and 20 s at most.

**Cost.** If the view then shows a further outage, two blocks are left for its end, and not four.

**What failed.** Spending all four made a flapping layer far worse: 23 s at the median for a short reply, against 5. Not starting the back-off again made this case's median 25 s.

**Found by** a tester of the fix for 980, in the simulation.

**Attacked** briefly, by reading the change alone. Nothing was found.
