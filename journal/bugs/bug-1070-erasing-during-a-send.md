# 1070: erasing just after a `/send` leaves the document's copy

**Found by** the outside test of the clients.

**Cause.** Copying made the erased folders again, and the copy was kept though its step had not been saved.

**Fix.** It makes only the outbox, and no folder above. A copy goes if its session's folder has gone.

**Test.** `TestErasingJustAfterASendLeavesNoCopy`.

**Cost.** None.

**What was tried.** On paper: removing the copy after any failed save. A save can fail and still be on the disk (750), and the document would then have no bytes.
