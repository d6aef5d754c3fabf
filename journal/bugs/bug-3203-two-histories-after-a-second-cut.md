# 3203: a second power cut stopped all three desks with a false "Two histories"

**Found by** the outside test with real power cuts.

**How it showed.** The last desk to return from an outage was sent the spool, and lost power again. The two sound desks stopped.

**Cause.** As in [3202](bug-3202-a-sent-spool-loses-its-name.md). The old database lacked the mark of the others' cold start, and passed that revision as it applied later entries.

**Fix.** As in 3202. Such a copy is called damaged as its disk is read, so it counts in no search for a fork, and `salvage` refuses it. Unproved copies still count: at a cold start none is proved, and a true fork would be missed.

**Test.** `TestACopyThatLacksWhatItClaimsToHaveAbsorbedIsReplaced`.

**Cost.** None.
