# 205: a source that moved back was failed as a second beginning

It is one design with [102](bug-102-empty-twins.md), which has its cause, mend, tests and cost.

**Found by** the outside review of 2100203, where it looked at faults and the promises.
