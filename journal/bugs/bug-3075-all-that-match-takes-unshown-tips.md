# 3075: *All that match* showed an old count, and took tips that the page never showed

**Found by** the outside test of the editors' screens.

**Cause.** Each refresh moved the date of the page on, on later pages too, and left the count as it was.

**Fix.** The date, the count and the box are one live region, which stands still on later pages. The form also names its count, and is refused if more match.

That was not enough, as the seeded test showed. Lists are a moment behind, so a tip can be dated before a page that lacks it, and the count still fits if another has left. During a flood the count would also have refused most acts. So a row that belongs on the first page, and was not there, is spared.

**Test.** `TestAllThatMatchReachesNothingThatItsPageLacked`, which is seeded, `TestAllThatMatchTakesNoMoreThanItsPageCounted` and `lanternpost/browsertest/shown.test.js`.

**Cost.** If a colleague brings a conversation into the list meanwhile, the act must be made again.
