# 1087: one device's line is green though a document never arrived

**Found by** the outside test of the source's screens.

**Cause.** A document that was deleted as it came has no name on another device. Since no sending could be matched to it, it was not counted.

**Fix.** It counts until any later document has arrived.

**Test.** `TestEveryDeviceMissesADocumentThatWasDeletedAsItArrived`.

**Cost.** None.
