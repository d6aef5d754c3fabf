# 3066: After a full disk, a phone's `reconnect` never worked.

**Found by** the outside test of the clients and connectors. It gave "no space left on device" with the disk empty again.

**Cause.** `Reconnect` took a step in a session that had stopped for good.

**Fix.** `lanternpost.Conversation.Reconnect` first takes up the folder again, as a new run.

**Test.** `TestAPhoneReconnectsOnceItCanSaveAgain`.

**Cost.** None.
