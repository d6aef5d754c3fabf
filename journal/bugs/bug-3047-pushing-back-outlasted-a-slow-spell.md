# 3047: pushing back went on for most of a minute after a slow spell, on idle processors

**Found by** the outside test of the cell's limits. A layer added 2 s to each packet for 30 s, and the slowest reply took 76 s. It was also the cause of K105.

**Cause.** Any delay counted as a queue, so the budget sank to its floor. It then refused every conversation, even one with nothing in flight. Its pacing let it grow by a ninth in a round, and it told editors to stay away for 10 s, which kept the rate low that it followed.

**Fix.** A session with nothing in flight is never refused, nor one with few until it has had more. The pacing is gone. The budget doubles once nearly all writes are on time and the rate rises. Editors are told to come back in 2 s, by when their own writes may have landed.

**Test.** `TestPushingBackEndsWithASlowSpell`, which now allows 10 s and not 30. In the scenario the slowest reply took 15.6 s.

**Cost.** A queue in the network can hold one write for every session, whatever the budget.
