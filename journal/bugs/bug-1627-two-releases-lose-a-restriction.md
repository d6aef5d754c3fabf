# 1627: a cell of two releases confirmed a restriction that a restore undid

**Found by** the fourth outside test of the operator's tools.

**Cause and fix.** Those of 1562, whose entry has the test and the cost.
