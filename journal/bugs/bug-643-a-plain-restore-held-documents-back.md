# 643: a restore with no revocation held documents back, and failed `/healthz`

**How it showed.** A backup had six whole documents that waited in their streams. They then reached the bucket, and every disk was lost. The bucket was down when the restored desks started, so the sessions failed first.
All three desks then failed `/healthz`, and kept those documents in the spool, though nothing had been revoked or deleted. Editors could open them.

**Cause.** The fix for 642 compares an ended session's part with the archive's byte by byte, and no two sealings are alike.

**Fix.** It compares them only once there has been a revocation. Until then every copy of the spool has the same key for a document. That needs the count of an ended session, which 644 gives.

**Test.** `TestARestoreWithNoRevocationHoldsNoPartBack`, which fails without it. On the real programs the same case left all three desks well, with no `take-over`.

**Cost.** One question to the session for each such document, in place of a read of the archive for each part. A newsroom that has ever revoked still waits for `take-over`, as 642 says.

**Found by** a tester of the fix for 642, on the real programs.

**Attacked** on the real programs, with the case above: all three desks were well with no `take-over`, the six documents opened, and a backup was whole. The test fails without the fix.
By reading, desks that have yet to hear of a revocation put a part only under the document's first key, which the live desks try too. Restores of two backups around a revocation showed 626, which is older.
