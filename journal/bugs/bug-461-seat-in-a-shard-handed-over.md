# 461: a seat that a shard's heir gave could be given again

**How it showed.** By reading [407's fix](bug-407-turns-at-the-seats.md), which made it. A test that stalls a turn while its node hands a shard over then had a second source let in to a cell of one seat.

**The cause.** A turn checks its claims against the ledger as it was saved, but took its own count for every shard that it had owned when it began. That hid what an heir had given meanwhile.

**The fix.** A turn that has lost one of those shards begins again. A node gives a shard up before it writes that, so one that it still has was its own when the claim was saved.

**The test.** `TestASeatInAShardThatWasJustHandedOverIsCounted`.

**The cost.** A handover may put openings off by one turn.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
