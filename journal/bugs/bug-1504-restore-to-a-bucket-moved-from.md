# 1504: a restore trusts the bucket that `move --read-only` left

**Found by** the test of the fixes to restores.

**How it showed.** After such a move an editor was removed and a source voided. The disk and the new bucket were lost, and a backup from before the move was restored to the old bucket. Both acts were undone, with no doubt. 34c37f7a does the same.

**Cause.** The old bucket keeps its mark, and has no gap.

**Fix.** None: it is open. If the bucket takes no writes, it and the backup are byte for byte what they would be had nobody moved, so the restore would have to be told. Writing a gap there would help only where `--read-only` was not needed.

**Test.** `TestAnArchiveThatAReadOnlyMoveLeftDoesNotPassForWhole`, marked.
