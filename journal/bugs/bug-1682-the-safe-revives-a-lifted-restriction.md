# 1682: the safe revives a restriction that a choice of team had lifted

**Found by** the test of the fixes to the editors' program.

**How it shows.** The source's only document is deleted, and the editor who had restricted the conversation recovers a lost laptop. It becomes his alone.

**Cause.** With no entry left to fix the team, the audience of all editors counts as standing (`sealing/thread.go`). `editor/partial.go` sets the team, and does not fix it.

**Open.** No fix has been tried, and it has no marked test.

**What was tried.** Having the safe fix the one chosen team that it knows of, in `partial.go`. The tester's script then passed once, but the new test passed without the change too, and the recovered editor saw colleagues' replies as `former`. It was not kept.

**Ended** by [one signed record](../one-signed-record.md).
