# 1602: a reconnection sent again what another device had sent

**Found by** the fourth outside test of the clients and connectors.

**How it showed.** A sealed newsroom got those files twice. One that editors had deleted meanwhile came back, sealed or not.

**Cause.** Since the fix of 1037 a copy is kept while the other name is still sealed, and nothing compared them again.

**Fix.** They are compared again once the history is open. Nothing is written before then.

**Test.** `TestAWaitingDocumentThatAnotherDeviceHasSealedAndSentDoesNotGo`.

**Cost.** None.

**What is left.** The deleted one. The person chose the file on both devices, and neither sending knew of the other. To match them the newsroom would have to keep a hash of what was deleted, which deleting promises not to. Asking the person whenever another device's document has been deleted was not tried.

**Ended** by version 5 of the tip line: see [told](../told.md).
