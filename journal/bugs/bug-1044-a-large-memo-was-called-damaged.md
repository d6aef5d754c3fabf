# 1044: a key store of over 4 MiB was called damaged

**Found by** the outside test under stress.

**How it showed.** Backups into a new folder failed, and named a sound memo.

**Cause.** A bucket was read only as far as the largest part of a document.

**Fix.** A memo is read to 256 MiB, and a bucket refuses to store what it would not read back.

**Test.** `TestALargeKeyStoreIsReadBackFromABucket`.

**Cost.** A hostile bucket can make a desk read that much for a memo.
