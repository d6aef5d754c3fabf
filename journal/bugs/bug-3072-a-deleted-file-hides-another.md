# 3072: A deleted file kept an earlier one of its name from being fetched

**Found by** the outside test of the clients. `/fetch` chose the deleted one, with or without a name.

**Cause.** It preferred the latest file that was not fetched.

**Fix.** It prefers the latest that can be.

**Test.** `TestAPipeSucceedsOnlyIfItsFileHasCome`.

**Cost.** None.
