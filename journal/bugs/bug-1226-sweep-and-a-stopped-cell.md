# 1226: `sweep` removes the documents of a retired cell that is only stopped

**Found by** the second outside test of the operator's tools.

**Cause and fix.** A cell that did not answer was taken for an empty one. It went with the fix of 1031, and cost nothing more.

**Test.** `TestASweepWaitsForARetiredCellThatWasNeverEmptied`.
