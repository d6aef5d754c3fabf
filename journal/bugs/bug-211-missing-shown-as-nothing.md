# Bug 211: what was missing was shown as nothing

**How it showed.** A tip that was opened while the archive was down left *Unread*. A lost segment hid a sound document from its page and its export. With a cell down, the tab's title showed no news.

**Cause.** The page marked as read whatever it had a place for. A document was found only through its entry. `/news` ignored silent cells.

**Fix.** If any unread entry may be unavailable, the conversation counts as opened and stays unread. A reader looks for documents' records within each gap that is lost. `/news` is a 503 if it counts none and its list is not whole.

**Test.** `TestATipThatCouldNotBeShownStaysUnread`, `TestALostSegmentHidesNoDocumentAndNoSearchPassesOverIt`, `TestACellThatIsDownIsNotNoNewsAndStopsNoSweep`. Two older tests expected a document to be lost with its entry, and now expect the document.

**Cost.** None measured.

A new conversation is listed only once it has joined its line, which after a restart was once seen to take seconds. A list now says that it is incomplete while such a tip has waited for two seconds, or since before the node started. That cause was read, and not reproduced: `TestATipThatHasYetToJoinItsLineIsOverdueAfterARestart` tests the catalogue alone.

**Found by** the outside review of 2100203, where it looked at the newsroom and the promises.
