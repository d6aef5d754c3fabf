# 1035: a script that sends a document and then voids exits 0, and the document never arrives

**Found by** the outside test of the clients. The newsroom had the message and no document, and the folder was erased.

**Cause.** A voiding cancels uploads, a cancelled document counts as settled, and a script has no way to wait for a receipt.

**Fix.** A script's `/void` first waits for its documents. If they cannot arrive, it fails and voids nothing. A person is shown by name each document that their yes would cancel.

**Test.** `TestAScriptsVoidingWaitsForItsDocument`.

**Cost.** A script that wants to void at once must first `/cancel` each document.

**What was tried.** Waiting for what is shown as on its way missed a document whose session had ended. That one is shown as "May not have arrived", though it goes by itself. `Item.Pending` now says which do.
