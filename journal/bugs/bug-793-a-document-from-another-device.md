# 793: a document from another device can stay marked as missing

**How it showed.** A sealed document was sent from one device, and came back to a second. The conversation was deleted. The second sent the same file again, and still said that the newsroom no longer had it.
By reading, it also asks for a document that was cut off on the first, arrived later, and was deleted.

**Cause.** The hash from before the sealing never leaves the device that sealed it, and a deleted document comes back with no name.

**What was tried.** [737](bug-737-a-sealed-document-sent-again.md) mends it where the device has had the document. Going by name and size lost: the proposed name is the same each time, so another scan of that size would hide a loss.

**Test.** `TestASealedDocumentFromAnotherDeviceThatWasLostCanBeSentAgain`, which is expected to fail.

**Found by** a tester of the source's program, on the real programs.

**Mended** with [permanent names](../device.md). The offer has the original's hash, hidden under a key of the codename, so any device knows the file again. `TestASealedDocumentFromAnotherDeviceThatWasLostCanBeSentAgain`.
