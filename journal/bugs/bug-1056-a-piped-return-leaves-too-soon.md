# 1056: a piped return leaves before it acknowledges, so withheld replies come back

**Found by** the outside check of the record, for 15 sources of 16.

**Cause.** After a return the terminal took the replies for fetched, and left before its acknowledgement had.

**Fix.** That exception is deleted. A script always waits until the newsroom has stopped repeating itself.

**Test.** `TestAPipedReturnStaysUntilItsRepliesAreAcknowledged`.

**Cost.** A script that begins or returns takes two round trips longer.

**What is left.** That wait still rests on silence (K23). If the network fails just then, the acknowledgement can be lost.
