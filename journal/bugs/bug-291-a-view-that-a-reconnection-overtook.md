# 291: a source's screen could be empty for a moment, as a reconnection ended

**How it showed.** In one run of the record (seed 9103, `restore`), one view of one source lacked nine messages that it had sent, half a minute after the restore. That breaks P24. Its record was not kept, so the cause was found by reading.

**Cause.** A view that began just before a reconnection ended went on with the old session. That had been closed and its folder swept, so the view had no history, and said that the session had ended.

**Fix.** A view begins again if its conversation has been replaced meanwhile.

**Test.** `TestAViewThatAReconnectionOvertakesHasTheWholeConversation`.

**Cost.** None.

**Found by** a tester of the fix for 318, by the record.
