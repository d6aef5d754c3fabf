# Bug 111: a document expired as it got its receipt

**How it showed.** An upload that was resumed when its conversation was nearly due was verified, and deleted by the next sweep.

**Cause.** `Active` moved at a document's offer, and not with its bytes.

**Fix.** It moves when the last byte is saved, and once an hour while bytes are.

**Test.** `TestADocumentThatHasJustArrivedDoesNotExpire`, which covers the last byte and not the hour.

**Cost.** A conversation rises in the inbox when its document is whole.

**Found by** the outside review of 2100203, where it looked at the newsroom.
