# 1504: a restore trusts the bucket that `move --read-only` left

**Found by** the test of the fixes to restores.

**How it showed.** After such a move an editor was removed and a source voided. The disk and the new bucket were lost, and a backup from before the move was restored to the old bucket. Both acts were undone, with no doubt. 34c37f7a does the same.

**Cause.** The old bucket keeps its mark, and has no gap.

**Fix.** In part. `move --read-only` tries to leave a gap in the old one, and says whether it could. Running it again once the bucket takes writes, as it must for any restore, leaves the gap. If nobody does, the bucket and the backup are byte for byte what they would be had nobody moved, so no restore can tell.

**Test.** `TestAMoveFromAReadOnlyArchiveWaitsForTheDesksToStop`, and for the rest the marked `TestAnArchiveThatAReadOnlyMoveLeftDoesNotPassForWhole`.

**Cost.** An operator who goes back to the old one needs a new backup.

**Attacked.** Run again after the new file was installed, the command named the live bucket twice, and left the gap there. It now refuses that: `TestAMoveOfAnArchiveToItselfIsNotCalledEnded`. By reading, swapped arguments still do it.
