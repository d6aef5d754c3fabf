# Bug 116: after a salvage that lost a head, sound records were deleted or never listed

**How it showed.** One bad sector took a head and its spare. The session then passed for one that never said hello, and the desk deleted its messages and its document. An ended conversation whose head was lost was in no list.

**Cause.** Only the spare could make a head again, and only a step looked at it. Nothing has an ended session take a step.

**Fix.** See `lanternpost/newsroom/mend.go`. A session with no head that has pages or documents, or whose hello has been read, becomes a conversation that is set apart, with a note. A restriction has a record of its own, so that it still holds. Once after each restore, a node has every session take a step that is in a line and not listed.

**Test.** `TestASalvageThatLosesAHeadHarmsNothingSound`, which then writes, downloads, deletes, folds and returns; `TestASalvageOpensNoRestrictedConversation`.

**Cost.** A conversation that is made without its spare has lost its codename, since nothing says whether that was voided or set to bring no history, and the key to its folded history.

**A conversation of which nothing is left**, as when a vault is lost, has only its place in its line. A deletion now takes the place before the head, so a place with no head is no longer what a crash leaves. Once after each restore (`lost.go`), such a place becomes a conversation with a lost entry and a note that names the old one. `TestAConversationThatASalvageLosesWhollyShowsAsLost` and `TestADeletionLeavesNoPlaceWithoutAHead` fail without that.

It costs a shared entry, `conversation-era`; a call, `newsroom.lost/1`; `intake.SessionMethod.ServeAny`; and one more read in each deletion. After a restore, returns and look-ups by line wait until the catalogue has been read and the lines checked. A late job can still leave a place with no head, so the note may be a false alarm, and says so.

**Attacked.** With a salvage that undoes deletions, the mend itself gave way: see [146](bug-146-an-earlier-session-comes-back.md).

One that had lost its head and its line together was not found. That check now also reads the open pages for their spares: `TestAConversationThatASalvageLeavesWithNoHeadAndNoLineIsFound`.

**Three changes to these tests were checked** by someone who did not make them, and the tests are as strict in what they show.

- Their context lasts 360 s, and no longer 120. It bounds a whole test, and stands for no promise; each wait for a condition still has its minute. It had not failed, but a test had taken 73 s under the race detector on a loaded machine. With 120 s put back they all pass, the slowest of those timed in 13 s. A call that took between two and six minutes would now go unnoticed.
- The room is `Watched`, as the desk's is.
- `TestAConversationThatASalvageLosesWhollyShowsAsLost` asserts more, and fails if places are not checked. It waits a minute for the desk's own check, where it called a step by hand and waited 3 s. But it had come to lose the session's state too, which dropped the case that first showed the bug. It now has both.

**Head, spare and line all lost** left editors no sign. Nothing in the spool need be left of such a conversation, so only the salvage can tell. One that names any loss now adds a shared entry under `wick-salvaged/`, with its day.
The newsroom turns that into an unread conversation with a lost entry and a note (`remains.go`): `TestEditorsAreToldOfASalvageThatLeavesNoTraceOfAConversation`, which damages the database's file.

After such a salvage, pages and documents with no head and no spare also become a conversation that is set apart, and restricted ([331](bug-331-scraps-were-shown-to-all.md)): `TestAConversationThatLosesItsHeadItsSpareAndItsLineIsFound`, which has lost its mark.
To do that for all of them was bug 146. So they are left alone if a listed conversation names the same parts, or has been returned to and has the same first records, or may have deleted or folded them: `TestScrapsOfAnEarlierSessionAreNoSecondConversation`.

That costs a call, `newsroom.salvaged/1`, and after a salvage with losses a reading of two tables. Each scrap then costs a few reads for every conversation that has documents or returns. Not measured.

**Limits.** A scrap of pages alone stays unlisted if any conversation that was returned to has folded those positions: it may be that one's copy, without its restriction. The note stands for it.
A scrap that was left alone can be listed after a later salvage with losses, if its conversation has been deleted by then. A sound disk that was only behind the others names no loss, and gives no note, like a backup.

**Found by** the outside review of 2100203, where it looked at the store, the newsroom and the project's own admissions.
