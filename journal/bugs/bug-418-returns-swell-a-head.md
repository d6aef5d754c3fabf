# 418: returns swelled a head

**Cause,** found by reading. Each return added 256 to the count of unfolded bytes, so that folding would look again. After 256 returns the count stayed above a full fold, and each message became a segment in the head.

**Mend.** A return raises the count to 256, and no further. TestReturnsDoNotCountTowardsAFullFold failed without that. It costs nothing.

**Not mended.** The row's other half, that a line at full load reaches the default cap of its spool in two or three days, was not worked on.
TestAMonthOfAFullLineFitsTheDefaultSpool is marked: the head alone of an ended, folded conversation was 278 bytes.

**Looked at again, and left open.** No smaller head would mend it. A month of a full line is 27 million conversations, so the default cap allows each 79 bytes.
Its ID, its session's and the only key to its segments take 64 of those, before any time, count, label or line, and each also has a card in every desk's memory.
A higher default only puts the day off, since the store is built for 8 GB, and it would loosen the bound on what strangers send to a small newsroom. Deleting by default would lose tips.
What would mend it is to move ended conversations to the archive whole, with an index there that returns, the inbox, restores and salvages all use. That is a new design, and was not tried.
Until then the desk warns at four fifths of the cap, and `keep_days`, `spool_mib` or a further cell makes room.

**Found by** the outside review of 2100203, where it looked at security and the project's own admissions.
