# 1033: a deletion that names a version destroys what came after it

**Found by** the outside record of clients' requests, and the outside test of the editors' screens.

**How it showed.** A script read a conversation, its source sent a message and a document, and `DELETE C?version=V` destroyed both. On the page, a deletion destroyed a colleague's new note and reply.

**The cause.** A version named only how a conversation was filed. A page added a count of the source's entries, but not of editors', and none for spam.

**The fix.** The version that pages and scripts get is now a `filing.Seen`, which counts the entries too. The owner compares it in the step that deletes. A deletion that names none is refused with 428. See [the design](../acts-name-what-was-seen.md).

Three reproductions of other bugs deleted with no version: `removed-key-keeps-deleted-conversations`, `deleted-document-back-in-archive` and `retired-cells-sources-are-told-the-line-is-full`. Their copies read the version just before, and name it. Nothing else in them changed.

**The test.** `TestNoActDestroysOrShowsWhatItsMakerHasNotSeen`, `TestAVersionFromBeforeARestoreNamesNoEntryFromAfterIt` and `TestTheProgramLetsNobodyInOnWhatItsEditorHasNotSeen`.

**The cost.** A script must read before it deletes, and again after its own reply.
