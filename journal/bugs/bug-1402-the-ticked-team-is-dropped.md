# 1402: with a file attached, the page drops the ticked team and writes to all editors

**Found by** the third outside test of the clients. It came with the fix for 1002.

**Cause.** The team was taken only from the review's form, which has none once there is no choice left.

**Fix.** A review keeps the team that was ticked for it, and a document is held to that.

**Test.** `TestADocumentIsHeldToTheTeamThatWasTicked`.

**Cost.** None.
