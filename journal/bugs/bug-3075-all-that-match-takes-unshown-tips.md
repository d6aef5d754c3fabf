# 3075: *All that match* showed an old count, and took tips that the page never showed

**Found by** the outside test of the editors' screens.

**Cause.** Each refresh moved the date of the page on, on later pages too, and left the count as it was.

**Fix.** The date, the count and the box are one live region, which stands still on later pages. The form also names its count, and is refused if more match. That covers a tip which is dated before the page, and was listed after it.

**Test.** `TestAllThatMatchTakesNoMoreThanItsPageCounted` and `lanternpost/browsertest/shown.test.js`.

**Cost.** If a colleague brings a conversation into the list meanwhile, the act must be made again.
