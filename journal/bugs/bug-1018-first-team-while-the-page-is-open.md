# Bug 1018: a source was not asked if the first team was made while the page was open

**Found by** the outside test of the source's pages.

**How it showed.** The line that says who reads vanished, no choice appeared, and the next message went to all the editors.

**Cause.** A form with no team meant all the editors, and the thread hid its line whenever there was a choice.

**Fix.** While there is a choice, a form that makes none sends nothing, and comes back with the choice and the draft. The thread says that a choice is due.

**Test.** `TestATeamThatComesOrGoesIsAskedAbout`, and "only sending chooses who reads" in `lanternpost/browsertest/readers.test.js`.

**Cost.** Writing to all the editors takes one more click in a newsroom with teams.
