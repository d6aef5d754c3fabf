# 3304: a desk's start held up every step while it waited for a commit

**Found by** `TestASealedNewsroomInAStorm`, on seed 1, whose virtual time froze.

**The cause.** The fix for 3013 has a starting desk save which archives are filled. That came before steps were let through, and each waiting step holds its session's lock. A desk that lost its majority just then could not give up its shards.

**The fix.** Steps are let through first. Health is still not asked before the desk has tried.

**The test.** That storm. Steps still wait, as they always have, while a start reads the era and the key list.

**The cost.** None.
