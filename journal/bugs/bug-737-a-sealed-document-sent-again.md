# 737: a sealed document that was sent again still showed as missing

**How it showed.** One was declined, and later received in full. After a reconnection it also showed as "Not delivered". Another came back in a return, was lost with its conversation, and was sent again: the newsroom was still said not to have it. Every run exited with 1.

**Cause.** Each sealing gives other bytes, and a reconnection forgot the hash from before the sealing. And [730](bug-730-a-document-left-behind-twice.md) let a later sending stand only for a damaged one.

**Fix.** A reconnection carries that hash over, within the folder. A later sending stands for a declined one too.

**Tests.** `TestADeclinedDocumentThatWasTakenLaterIsNotCalledUndelivered` and `TestASealedDocumentThatCameBackAndWasLostCanBeSentAgain`, which fail without it. Both cases now pass on the real programs.

**Cost.** A reconnection writes each sealed document's entry once more.

**What is left** is [793](bug-793-a-document-from-another-device.md).

**Attacked** by reading, for an earlier sending that could pass for a later one. None was found that the newsroom does not have. Both cases still pass on the real programs after 692's fix.

**Found by** a tester of the source's program, on the real programs.
