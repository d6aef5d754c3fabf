# Bug 116: after a salvage that lost a head, sound records were deleted or never listed

**How it showed.** One bad sector took a head and its spare. The session then passed for one that never said hello, and the desk deleted its messages and its document. An ended conversation whose head was lost was in no list.

**Cause.** Only the spare could make a head again, and only a step looked at it. Nothing has an ended session take a step.

**Fix.** See `lanternpost/newsroom/mend.go`. A session with no head that has pages or documents, or whose hello has been read, becomes a conversation that is set apart, with a note. A restriction has a record of its own, so that it still holds. Once its catalogue is whole, a node has every session take a step that is in a line and not listed.

**Test.** `TestASalvageThatLosesAHeadHarmsNothingSound`, which then writes, downloads, deletes, folds and returns; `TestASalvageOpensNoRestrictedConversation`.

**Cost.** Each start reads all the lines once. A conversation that is made without its spare has lost its codename, since nothing says whether that was voided or set to bring no history, and the key to its folded history.

**Still open.** An ended conversation of which no record is left, as when a vault is lost, vanishes with no sign to editors: `TestAConversationThatASalvageLosesWhollyShowsAsLost`. Its place in its line is all that remains, and a deletion that a crash has cut short leaves the same. To tell them apart, a deletion would have to mark the place first, and there would have to be somewhere to show a conversation that has no session. That has not been tried. An ended one that loses its head and its line together is not found either.
