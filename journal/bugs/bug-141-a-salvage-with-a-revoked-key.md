# Bug 141: `salvage` took a revoked key for the right one

**How it showed.** A node crashed just after its first start with a new key, and was salvaged with the old key's file. The salvage succeeded and named no loss, though that key cannot open the last writes.

**Cause.** The fix of [410](bug-410-slow-and-refusing-salvage.md) took the key check for garbled if the key opened all of the database. It did not look at the log.

**Fix.** Every value in the log that the database lacks must open too.

**Test.** `TestARevokedKeyIsNotTakenForAGarbledCheck`.

**Cost.** None.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
