# K65: a source's document could pass for an export

**Found by** [a second look at bundles](../bundles.md).

**How it showed.** `lanternpost-editor open` unpacked it as one, with a transcript of the source's making.

**Cause.** It went by the contents alone, and anyone can seal to the key for documents.

**Fix.** A desk begins each document's name with the conversation's ID and the position, which no source chooses. A file of such a name is never taken for an export, and stays packed.

**Test.** `TestASourcesDocumentIsNoExportWhateverItHolds`.

**Cost.** None. A document that someone has renamed, or a file that came by another way, can still pass.

**What lost.** Signing exports: the machine that opens them has no network, and so no key list to check by.
