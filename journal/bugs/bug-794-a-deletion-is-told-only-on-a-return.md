# 794: a source hears of a deleted document only on a return

**How it showed.** An editor deleted a document that had had its receipt. The source's program, connected, went on showing it as received in full.

**Cause.** Only a history says that a document is deleted, and a withheld one has no documents. The tip line has no frame for it in a live session.

**Why it stays.** It needs a new frame, and so a new version of the tip line. Ending the session would tell the source, but would cut off its other documents, and hold up replies until it reconnects.

**Test.** `TestASourceIsToldOfADeletedDocumentWithinItsSession`, which is expected to fail.

**Found by** a tester of the source's program, on the real programs.

**Mended** with [permanent names](../device.md). The newsroom sends the document's state at once. `TestASourceIsToldOfADeletedDocumentWithinItsSession`.
