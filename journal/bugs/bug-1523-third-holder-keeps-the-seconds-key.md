# Bug 1523: a removed second holder's key stays if a third has taken the name

**Found by** the test of the fixes to the editors' program.

**How it showed.** While the enrolling program was off, a name's second holder was removed and a third took the name. The second's key stayed in the list.

**The cause.** `wasRemoved` knows only that a name's first holder comes before the others. Two later holders have random tags, and after a restore the desk may have the earlier one.

**The fix.** None yet, for lack of time. The account's `Removals` orders the holders, but neither the roster that a desk shows nor the key list has it.

**The test.** `TestASecondHoldersKeyGoesThoughAThirdHasTheName`, marked as a known bug.
