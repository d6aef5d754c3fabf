# 207: a clock that was ahead kept returns out

It is one design with [206](bug-206-return-given-up.md), which has its cause, mend, test and cost.

**Found by** the outside review of 2100203, where it looked at faults.
