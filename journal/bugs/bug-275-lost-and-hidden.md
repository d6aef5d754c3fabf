# 275: what a restore had lost left the screen, untold

**How it showed.** In the record's seed 8105 an empty document was lost by a restore, and vanished from its source's screen, because a later one was empty too.

**The causes.** Documents were compared by their bytes alone, also when a reconnection chose which to send again. So one that had never arrived was dropped if another name had its bytes.
One later "yes" hid every lost "yes", and "later" went by two clocks. Sealed documents that a return had brought back have no hash from before their sealing, and so were all alike.
And the exit code took an editor's reply of the same words, or a cancelled copy, for a second sending.

**The fix.** One rule for what was lost and what never arrived: each entry that turns up makes up for one, of the same name and bytes. For what was lost it must have been sent since the reconnection, by its number.

**The tests** are in `lanternpost/source/reconnect_test.go`. All four failed before. Seed 8105 now passes.

**The cost.** What is sent again under another name, or from another device, is still offered here.

**Found by** the record, in the run named here.
