# K29: a declined document showed only on the device that sent it

**Found by** reading the manual against the promises.

**How it showed.** After a return elsewhere, nothing was missing.

**Cause.** An offer was declined with a receipt, and nothing was filed.

**Fix.** It is filed as one that an editor deleted while it came: an ID and a verdict, with no name, size or hash. No format changes.

**Test.** `TestEveryDeviceMissesADocumentThatWasDeclined`.

**Cost.** Editors see an entry for it. Once a conversation has 1,024 documents that were deleted, cancelled or declined, no more refusals are filed, so that spam cannot fill the spool. Earlier refusals left nothing to repair from.
