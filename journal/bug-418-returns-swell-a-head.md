# 418: returns swelled a head

**Cause,** found by reading. Each return added 256 to the count of unfolded bytes, so that folding would look again. After 256 returns the count stayed above a full fold, and each message became a segment in the head.

**Mend.** A return raises the count to 256, and no further. TestReturnsDoNotCountTowardsAFullFold failed without that. It costs nothing.

**Not mended.** The row's other half, that a line at full load reaches the default cap of its spool in two or three days, was not worked on.
TestAMonthOfAFullLineFitsTheDefaultSpool is marked: the head alone of an ended, folded conversation was 278 bytes.
