# 1229: after the bucket was lost, a second restore trusted the first one's memo

**Found by** the second outside test of the operator's tools.

**How it showed.** A second cell, or a newer backup, let a removed editor back in.

**Cause.** Only the first restored spool knew that the memo had a gap.

**Fix.** The gap is in the archive: see [the design](../taken-away.md).

**Test.** `TestAUsedInvitationStaysUsedAtTheSecondCellThatIsRestored` and `TestARemovalHoldsAfterAnOlderBackupIsRestoredAndThenANewer`.

**Cost.** Each cell that is restored later suspends the accounts again.
