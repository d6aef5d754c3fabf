# 246: an export listed a document as verified, and lacked it

**How it showed.** Seed 24006 of the record's `damage` broke P53. An export took 26 s on a desk that was cut off, and an upload finished meanwhile.

**Cause.** Since 306's fix the history is read twice, for people and then for programs. Only the first reading chose the documents.

**Fix.** The first reading decides what is said of each document, in both files, and whether it is there. One that finishes later is listed as unfinished, and is in the next export.
The first fix added each document that either reading listed as verified, and so the text for people could say "It is not here" of one that was.

**Test.** `TestAnExportAgreesWithItselfOnADocumentThatFinishesWhileItIsWritten`, which fails with that first fix. It replaces one that did not read the text, and wanted the late document in the export.

**Cost.** None.

**Attacked**, by reading. Nothing was found. The test that it replaced wanted more than is promised; the new one fails on all that was wrong with the export, and reads the text too.

**Found by** a tester, with the record.

**Attacked** again, on the real programs. An export was held up at three points while two documents finished and a third was sent, and its text, list and files agreed each time.
When a document that it listed was deleted meanwhile, or the source returned, its connection was cut, so that no part passed for the whole.
