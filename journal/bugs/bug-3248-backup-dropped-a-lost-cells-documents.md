# 3248: the next backup deleted a lost cell's last copy of its documents

**Found by** the second outside test of the operator's tools.

**How it showed.** The operator moved `spool.backup` away, as told. The next backup removed the parts that only that file named.

**Cause.** Only another spool in the folder holds deleted parts back, and the advice was to take it out.

**Fix.** The backup that refuses to replace such a spool leaves a copy of it in the folder. The manual says to keep the folder, and begin another.

**Test.** `TestABackupKeepsTheDocumentsOfACellThatIsLostForGood`.

**Cost.** One more spool in that folder, which from then on keeps what is deleted.
