# Bug 1078: an export without the keys is called whole

**Found by** the outside test of the editors' screens.

**How it showed.** `open` said that all was whole of an export that had no text and no document.

**The cause.** `open` checked only the documents that were there.

**The fix.** `open` counts the entries that `conversation.json` calls lost, closed or forged. It says what is lacking and what to do, keeps the files, and exits with 1. That holds for exports of earlier releases too.

**What lost.** To refuse the export. One entry that is lost for good, or that a source has sealed to no key, would then keep all the rest from ever being exported.

**The test.** `TestAnExportWithoutTheKeysIsNotCalledWhole`.

**The cost.** `conversation.json` is read twice.
