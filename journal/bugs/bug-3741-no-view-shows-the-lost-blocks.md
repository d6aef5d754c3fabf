# 3741: a quiet source's reply waits for minutes if no view shows that its blocks were lost

**Open. Found by** the work on [K90](bug-K90-a-loss-shown-late.md), of which it is what is left.

**Cause.** A source refills once every shelf's name has changed. If every desk has lost its blocks under the old names, and its probes are lost too, nothing tells it. The reply waits for its next routine supply: about 3 minutes for 99 in 100.

**Test.** `TestAReplyResumesThoughNoViewShowsThatItsBlocksWereLost`, which is expected to fail.
