# 1205: a document chosen offline was sealed to a removed key

**Found by** the second outside test of the clients.

**How it showed.** Only the key that the newsroom had replaced opened it.

**Cause.** It was sealed by the folder's masthead, and nothing compared that with this run's.

**Fix.** Until a copy is first offered, the folder keeps its age file key and a digest of its recipients. If this run's masthead has others, the copy is sealed again first. That also covers a first key, and a team's own. If sealing fails, the document is shown as not delivered.

**Test.** `TestADocumentChosenOfflineIsSealedToThePresentKey`.

**Cost.** The folder and its codename open a document until it starts to leave. Sealing again needs room for a second copy. A copy that has been offered once, or that an earlier release made, goes as it is.

**What lost.** Refusing a document while offline. Keeping every document unsealed until its turn, which writes each twice.
