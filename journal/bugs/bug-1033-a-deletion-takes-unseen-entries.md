# 1033: a deletion that names a version destroys what came after it

**Found by** the outside record of clients' requests, and the outside test of the editors' screens.

**How it showed.** A script read a conversation, its source sent a message and a document, and `DELETE C?version=V` destroyed both. On the page, a deletion destroyed a colleague's new note and reply.

**The cause.** A version named only how a conversation was filed. A page added a count of the source's entries, but not of editors', and none for spam.

**The fix.** The version that pages and scripts get is now a `filing.Seen`, which counts the entries too. The owner compares it in the step that deletes. A deletion that names none is refused with 428. See [the design](../acts-name-what-was-seen.md).

Three reproductions of other bugs deleted with no version: `removed-key-keeps-deleted-conversations`, `deleted-document-back-in-archive` and `retired-cells-sources-are-told-the-line-is-full`. Their copies read the version just before, and name it. Nothing else in them changed.

**The test.** `TestNoActDestroysOrShowsWhatItsMakerHasNotSeen`, `TestAVersionFromBeforeARestoreNamesNoEntryFromAfterIt` and `TestTheProgramLetsNobodyInOnWhatItsEditorHasNotSeen`.

**The cost.** A script must read before it deletes, and again after its own reply.

**The remainder.** *All that match* lists again at the press, and a note does not move a row. So under Spam it deleted a note that came after the page was drawn. It now spares whatever an editor has written in there too, as it did elsewhere: `TestAllThatMatchDeletesNoNoteUnderSpam`. Such a row must be ticked, or purged. Holding the note's time against the page's would have rested on clocks, and read each conversation.
