# 1523: a removed second holder's key stayed if a third had taken the name

**Found by** the test of the fixes to the editors' program.

**How it showed.** While the enrolling program was off, a name's second holder was removed and a third took the name. The second's key stayed in the list.

**Cause.** Later holders had random tags, and a desk that is restored or behind may show the earlier one. So their order was not known.

**Fix.** A new tag begins with the count of the name's removals. A tag with no count comes before all that have one.

**Test.** `TestAnEarlierHolderOfANameIsRemovedAndALaterIsNot`, and the slow `TestASecondHoldersKeyGoesThoughAThirdHasTheName`.

**Cost.** A tag has 50 random bits, and not 60. Two holders who both joined under an earlier release still have no order. *People* names that key, and no list with it is renewed without a sign-in.

**What lost.** Putting the count in the roster and the personnel: that changes two formats, and an earlier program would drop the field.
