# 1072: erasing removes the user's link to the folder

**Found by** the outside test of the clients.

**Cause.** It used a removal that takes a link as it does an empty folder.

**Fix.** `durable.RemoveEmpty` takes only an empty folder.

**Test.** `TestErasingLeavesTheUsersLinkToTheFolder`.

**Cost.** None.
