# K93: in a busy cell, a desk that hung but answered its peers kept its sessions for 20 s

**Found by** reading, as the stated price of [excusing starved desks](../starved-desks.md#judging-others).

**Cause.** Waits of 100 ms for a processor, at the judge or at the desk, excused 20 s of silence all at once.

**Fix.** The excuse is in proportion: 30 times the longer of the two desks' waits, so 4.5 s for waits of 150 ms. A desk that lags in applying the log is excused only while it gets on. If the others' commits are quick, the hung desk also finds itself [the odd one out](../one-verdict.md).

**Test.** `TestLoadExcusesAHangForSecondsOnly`. No real desk was made to hang under load.

**Cost.** With waits of 0.7 s it is still 20 s, since a sound desk's commit may then take as long.
