# Bug 1019: after the chosen team ended, a second Send went to the safe alone

**Found by** the outside test of the source's pages.

**How it showed.** The first Send said "Choose again". The second was saved, for the spare key alone, and the page said that no editor's key could be used.

**Cause.** Any button saved the tick as the choice, and the team was checked only when it was chosen.

**Fix.** Only sending chooses, and the first entry is refused if its team is no longer offered.

**Test.** `TestATeamThatComesOrGoesIsAskedAbout`, and "only sending chooses who reads" in `lanternpost/browsertest/readers.test.js`.

**Cost.** None.
