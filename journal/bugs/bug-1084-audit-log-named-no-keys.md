# 1084: the audit log did not say whose key was changed

**Found by** the outside test of the editors' screens.

**How it showed.** Giving someone the past looked the same as removing a key.

**Cause.** The lines had no detail.

**Fix.** The desk compares each list with the last, and names the recipients of wraps of earlier keys.

**Test.** `TestTheAuditLogSaysWhoseKeysWereChanged`.

**Cost.** Each such call reads the key store once more.
