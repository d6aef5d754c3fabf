# K29: a declined document shows only on the device that sent it

**Found by** reading the manual against the promises.

**How it shows.** After a return elsewhere, nothing is missing.

**Cause.** An offer is declined with a receipt, and nothing is filed.

**Test.** `TestEveryDeviceMissesADocumentThatWasDeclined`, marked.

**Tried, and undone.** Filing it as one that an editor had deleted while it came, which changes no format. The test then passed. But both ends called it deleted, though nobody had deleted it, and it counted as news in spam.
Record 10112 failed on that, for P24. It takes a state of its own, with no name and not deleted, which a sealed source's earlier program would take for a forgery. So it needs a new version of the tip line.

**Ended** by version 5 of the tip line: see [told](../told.md).
