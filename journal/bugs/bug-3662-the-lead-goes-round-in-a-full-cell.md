# 3662: while every desk is overloaded, the lead goes round

**Found by** the runs for [bounded work](../bounded-work.md), with three desks on one processor. The lead was passed three or four times a minute. Delivery fell by a third for some seconds around a pass, and requests took 4 s.

**Causes.** A trace of each desk's verdict showed two. In a full cell whichever desk leads waits 3 to 50 times as long for a processor as the others, since it has the most to do.

- It took that for a shortage of its own, and passed the lead on.
- Its round trips grew by those waits, so another desk seemed more central.

**Fix.** A leader's waits are compared with what the others waited as leaders. A busy desk takes no part in comparing distances, which replaces the rule against a starved desk's offer. See [the runs](../one-verdict.md#the-lead-in-a-full-cell).

**Tests.** `TestTheLeadDoesNotGoRoundInAFullCell`, `TestAStarvedLeaderGivesWayThoughOthersHaveTriedTheLead` and `TestABusyLeaderIsNotTakenForDistant`.

**Cost.** A full cell of three still moves the lead about once in two minutes, since only a move tells it from a starved leader. For that long, a next leader that is starved stays unless it waits four times as long as the first did. A busy leader that is off centre stays until it has been calm for 15 s.
