# 2541: a desk and the archives, lost at once, stop the cell

**Found by** [a comparison of the promises](../outside-check-level-7.md) with 5bf3af76's, and then run on three real desks.

**How it shows.** Have every bucket answer 503, kill one desk in the same instant, and send a reply through another. 5bf3af76 confirmed it at once. At aab3a5ff nothing was confirmed in a minute, and `status` said what the cell waited for, and named `wick cluster proceed`.

**Cause.** The leader can neither [note the absence](../absence-notes.md) nor commit that the archives are down. Nothing is lost.

**Fix.** [The list without notes](../the-list-without-notes.md): a commit needs only a majority.

**Test.** `TestNoCommitWaitsForALostNodeOrAnArchive`, and `TestACellThatLosesADeskWithEveryArchiveNeedsACommandOnlyIfBothOthersRestart`.

**Cost.** The list's two waits, each of which takes two faults.
