# Bug 118: deleting a document after a salvage took the inbox down

**How it showed.** A head that was made from its spare counted no bytes of documents. Deleting one took the count below zero, the head could no longer be read, and every list failed.

**Cause.** The codec wrote a number that it refuses to read.

**Fix.** The count stops at zero, and the codec writes any negative number as zero.

**Test.** `TestAHeadWithATotalBelowZeroCanStillBeRead`; and `TestASalvageThatLosesAHeadHarmsNothingSound` deletes such a document.

**Cost.** A conversation that is made again may hold more than its quota of documents.

**Found by** the outside review of 2100203, where it looked at the newsroom and security.
