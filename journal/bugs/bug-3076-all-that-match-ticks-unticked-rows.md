# 3076: Ticking *All that match* ticked again the rows that had been unticked

**Found by** the outside test of the editors' screens.

**Cause.** The box ticked every row.

**Fix.** The page remembers the rows that were unticked, until *Select all on this page* is used again.

**Test.** `lanternpost/browsertest/shown.test.js`.

**Cost.** None.
