# 1441: a deletion takes a document that came whole after its maker looked

**Found by** the third outside check of the record.

**Cause.** A version counted entries, and a document has its entry from its first byte.

**Fix.** A version also names when the conversation was last active, which a document's end moves.

**Test.** `TestADeletionSparesADocumentThatHasComeWholeSince`.

**Cost.** A version is longer. It also goes out of date once an hour during a long upload.
