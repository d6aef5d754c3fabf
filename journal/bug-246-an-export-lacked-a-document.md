# 246: an export listed a document as verified, and lacked it

**How it showed.** Seed 24006 of the record's `damage` broke P53. An export took 26 s on a desk that was cut off, and an upload finished meanwhile.

**Cause.** Since 306's fix the history is read twice, for people and then for programs. Only the first reading chose the documents.

**Fix.** The export has each document that either reading lists as verified. Its text for people may then say that one is not there which is.

**Test.** `TestAnExportHasADocumentThatFinishesWhileItIsWritten`.

**Cost.** None.

**Found by** a tester, with the record.
