# 3882: an owner that lost its shard sent the heir shelved blocks, and could so cost it the rest

**Found by** the outside test of reply blocks, by reading. A test then left an heir with 3 blocks of 64.

**Cause.** The packet for the heir took the newest blocks in memory, even the six that stay there once shelved. It names all other closed numbers as dead, and so the blocks that the sender had never found. It was also sent just after a supply had been saved, which cost the heir a commit, a snapshot and its wait for a late row.

**Fix.** The packet has only blocks that are not on the shelf, and without any it is not sent. An owner that still awaits its row has none.

**Tests.** `TestAnOwnerThatFoundFewBlocksCostsItsHeirNone` and `TestAnHeirIsNotSentBlocksThatAreOnTheShelf`.

**Cost.** An heir whose copy of the row is late no longer gets those six by chance. It fetches the row.
