# 644: what was said after a revocation was folded under a stolen key, once its session had ended

**How it showed.** Four conversations had history in the bucket when a desk's key and spool were copied. After the revocation each source wrote again, and two then ended their sessions.
Once all was folded, the copied keys opened those two sources' new messages in the bucket, and not the other two's.

**Cause.** A fold draws a new key if the session's status has more revocations than the conversation's key (309). A session of which only the records are left reported none.
It gets so about 15 s after its source has ended it, and a fold comes 10 to 30 minutes after a message.

**Fix.** Such a session reports the count like any other.

**Test.** `TestWhatIsFoldedAfterASessionHasEndedIsNotUnderAStolenKey`, which fails without it. On the real programs the same keys then opened none of the four new messages.

**Cost.** None beyond 309's. What an earlier build has folded stays as it is.

**Found by** a tester of the fix for 642, by reading, and then shown on the real programs.

**Attacked** on the real programs, with six conversations. After the revocation two sources returned on other devices, all wrote again, and three ended their sessions. The copied keys opened all six earlier segments, and none of the six later. The test fails without the fix.
By reading, a packed session reports the same count, the audit log's segments have random keys, and the key of the staff's memo changes at a revocation. Packed sessions and moves between cells were not run.
