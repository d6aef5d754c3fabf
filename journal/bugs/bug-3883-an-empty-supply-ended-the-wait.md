# 3883: a supply that brought no block ended the wait for a late row

**Found by** the outside test of reply blocks, by reading. In a test, a late copy of a spent supply left an heir with no block of 63.

**Cause.** Every supply was taken to need the row's places.

**Fix.** Only one that stocks a block ends the wait. Any other takes from the awaited numbers just those that it names as dead, or leaves far behind. Nothing adds to them, so each is still taken once.

One that stocks even a few still ends it, since they overwrite the row. The heir then has blocks with which to ask for more.

**Test.** `TestASupplyThatBringsNothingDoesNotEndTheWaitForARow`.

**Cost.** None.
