# Bug 1524: a team's document is lost to all once its heir lifts the restriction

**Found by** the test of the fixes to the editors' program.

**How it showed.** The safe handed a team's conversation from before sealing to an outsider, who opened it to all editors. Its document and its export then gave 404.

**The cause.** The fix for 1203 knew a hand-over only by the restriction that it leaves.

**The fix.** The safe's hand-over also moves the audience from the team to all editors, and later audiences stay there. So a team with no member also gives up a document if the latest audience came after it and is among all editors.

**The test.** `TestATeamsDocumentFollowsOnlyAHandOver`.

**The cost.** One more read, for such documents only. No format changes.

**What lost.** Asking only that the team has no member, or that any audience came later. Either gives the document to everyone with no hand-over.
