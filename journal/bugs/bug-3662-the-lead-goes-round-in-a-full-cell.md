# 3662: while every desk is overloaded, the lead goes round

**Found by** the runs for [bounded work](../bounded-work.md), with three desks on one processor. The lead was passed three or four times a minute. Delivery fell by a third for some seconds around a pass, and requests took 4 s.

**Cause,** by reading only. A leader that waits far longer for a processor than the others passes the lead on. In a full cell that may be true of whichever leads, since it has the most to do.

**Open.** It has no test yet.
