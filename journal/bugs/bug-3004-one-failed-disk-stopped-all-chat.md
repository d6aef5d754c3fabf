# 3004: one failed disk stopped all chat, if the archives were slow

**Found by** the outside test of the core.

**How it showed.** One desk of three started and failed each second, and each request to an archive took a second. The sound desks confirmed 0 replies of 20.

**The cause.** The failing desk ended the log's run again and again. A new run had neither a confirmation nor a failure to show, so a lease that had lapsed could not begin again.

**The fix.** The lease belongs to the node, and not to a run. While the node hears most authorities it does not lapse, and after a break the node asks an archive itself. See [one rule for the lease](../one-rule-for-the-lease.md).

**The test.** `TestNodesThatHaveTheirBreaksInTurnNeedNoArchive`, and "desks restart in turn with no archive" in the model.

**The cost.** One short listing of each archive after each start or break.
