# 792: a document that was deleted can go again by itself

**How it showed.** As [735](bug-735-a-deleted-document-went-again.md), with a document of 200 bytes, whose source was closed before it had heard even of the offer. Since [692](bug-692-a-document-taken-for-a-deleted-one.md), one of 300 kB does the same if the last acknowledgement was not heard.

**Cause.** The return gives only a number. If the offer never arrived, or the conversation has begun again, another device may have used that number, and the two cases look the same.

**What was tried.** 735's fix. Without its need for an acknowledgement, it would erase the only copy of a document that never arrived, which is worse. The newsroom would have to keep something of a deleted document, in a new version of the tip line.

**Test.** `TestADeletedDocumentThatWasNeverAcknowledgedDoesNotGoAgain`, which is expected to fail.

**Found by** a tester of the source's program, on the real programs.

**Mended** with [permanent names](../device.md). Its ID answers "deleted". `TestADeletedDocumentThatWasNeverAcknowledgedDoesNotGoAgain`.
