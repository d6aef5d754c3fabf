# 1661: after a gap, a return could show replies out of order

**Found by** the test of the fixes to the source's program.

**How it showed.** Replies stood as 1, 2, 0, in three runs of five, and stayed so.

**Cause.** Once a history had had a gap, new entries were shown before the next one that the device knew. Where a message had crossed a reply, that was also before an earlier reply.

**Fix.** They never go before an entry that the history has listed before them.

**Test.** `TestNoReplyGoesBeforeAnEarlierOneWhereEntriesHaveCrossed`.

**Cost.** None.

**What is left.** A folder that has the wrong order keeps it. A document that was sent during the outage can stand before the earlier history.

**Ended** by version 5 of the tip line: see [told](../told.md).
