# 1501: a deletion that was made again took a new tip

**Found by** the test of the fixes to restores.

**How it showed.** A restored desk started while its bucket was down. A source whose session had outlasted the restore wrote, and was told that it was saved. The bucket came back, and the conversation was deleted.

**Cause.** The fix of K54 left an empty memo, and a restore deleted whatever the conversation then held.

**Fix.** The memo says what the deletion took: see [the design](../taken-away.md). A conversation that holds more stays whole, with a note, and its source's choices and its restriction are still heeded. So does a document that has come whole since.

**Test.** `TestADeletionIsNotMadeAgainOverATipThatCameAfterTheRestore`, `TestADeletionIsNotMadeAgainOverATipThatOnlyAnotherBackupHas`, `TestADeletionOfUnknownExtentHidesAndDoesNotDestroy`.

**Cost.** What was deleted is then back beside what is new, until an editor deletes it again. So may be a conversation of over 512 spans of IDs or 1,024 documents. A memo that is damaged, or that an owner of 34c37f7a wrote, hides the conversation from editors and deletes nothing.
