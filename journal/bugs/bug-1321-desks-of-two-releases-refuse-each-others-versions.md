# 1321: desks of two releases refuse each other's versions

**Found by** the test of the fixes to editors' acts.

**How it showed.** With one desk of three upgraded, what one showed got a 400 or a 404 at another. A mark as read with an earlier desk's version got a 204, and marked nothing.

**The cause.** A version gained its counts as a suffix, which an earlier desk cannot read. One with no suffix was taken to say that no entry was seen.

**The fix.** In part. A version with no suffix is `Uncounted`: it files and marks as read as it did, and never deletes, marks as spam or widens. An earlier desk's rows are read.

**What is left.** An earlier desk refuses an upgraded one's rows, its forms, and its API's versions. Nothing is lost. Leaving the counts out until all desks are upgraded needs a new level of the spool, for which there was no time. Leaving them out of the reply's form worked, and was taken back, since tests hold all of a page's forms to one version.

**The test.** `TestWhatAnEarlierDeskShowedFilesButDestroysNothing`, and the marked `TestADeskThatAwaitsItsUpgradeCanReadAVersion`.

**The cost.** None.

**With level 6** it was looked at again, and left. A version without its counts cannot guard a deletion, so until the upgrade was finished every deletion would either be refused or destroy unseen tips (1033). The earlier desk reads a version strictly, so there is no place to hide them. Its refusal is the safe side, and ends with its restart.
