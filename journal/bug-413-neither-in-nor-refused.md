# 413 and 005: with the seats full, a newcomer was neither let in nor refused

**How it showed.** In seed 2520 an opening stood still for 66 s. In a slow run of `TestTheLimitIsExactAcrossTheCluster`, four dials ran out of time (005).

**The cause.** A hello was ignored while a seat was kept, one was leaving, or a tenth were idle, and the next hello began afresh. With steady returns one of those always holds. By reading, so it does in that test once it has run for 30 s, since its quiet sessions then count as idle.

**The fix.** A shard remembers when it first ignored a source. It refuses after 10 s of that, or after a minute in a flood or while many openings are unfinished.

**The test.** `TestANewcomerIsRefusedInTheEndThoughSeatsSeemAboutToComeFree`, `TestNoNewcomerIsPutOffForEver`.

**The cost.** A newcomer that would have got in after half a minute may be told to try again. A takeover starts the time again.
