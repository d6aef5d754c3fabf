# Bug 1017: the terminal said that documents are sealed, and sent one in the clear

**Found by** the outside test of the clients.

**How it showed.** The newsroom stopped sealing documents between two sittings. The terminal repeated the folder's old masthead, and the upload went by the new one.

**Cause.** What the source was told and what the upload did were read apart. A page's review had the same gap.

**Fix.** The terminal tells of each change. Both faces pass on what they have told, and `Conversation.UploadSealed` refuses a document that would go unsealed. A script cannot be told, so its run fails, and the next run starts with the truth.

**Test.** `TestAScriptThatWasToldOfSealingSendsNothingUnsealed` and `TestADocumentThatWasReviewedAsSealedNeverGoesUnsealed`.

**Cost.** Two exported names.
