# 1321: desks of two releases refuse each other's versions

**Found by** the test of the fixes to editors' acts.

**How it showed.** With one desk of three upgraded, what one showed got a 400 or a 404 at another. A mark as read with an earlier desk's version got a 204, and marked nothing.

**The cause.** A version gained its counts as a suffix, which an earlier desk cannot read. One with no suffix was taken to say that no entry was seen.

**The fix.** In part. A version with no suffix is `Uncounted`: it files and marks as read as it did, and never deletes, marks as spam or widens. An earlier desk's rows are read.

**What is left.** An earlier desk refuses an upgraded one's rows, its forms, and its API's versions. Nothing is lost. Leaving the counts out until all desks are upgraded needs a new level of the spool, for which there was no time. Leaving them out of the reply's form worked, and was taken back, since tests hold all of a page's forms to one version.

**The test.** `TestWhatAnEarlierDeskShowedFilesButDestroysNothing`, and the marked `TestADeskThatAwaitsItsUpgradeCanReadAVersion`.

**The cost.** None.
