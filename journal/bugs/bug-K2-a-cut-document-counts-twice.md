# K2: a document that starts again still counts what had come before

**Found by** reading the manual's limits.

**Cause.** The part that had come was kept and counted, though nobody can ever fetch it.

**Fix.** It is shredded when the sending that takes its place is accepted.

**Test.** `TestADocumentWhoseSessionEndsIsNotSavedTwice`.

**Cost.** None. The document still starts again from nothing: going on across sessions was not tried.

**Ended** by version 5 of the tip line: see [told](../told.md).
