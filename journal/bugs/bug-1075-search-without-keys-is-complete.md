# Bug 1075: the API calls a search complete when it lacks the keys

**Found by** the outside test of sealing.

**How it showed.** The page warned of closed entries, and the API said `incomplete: false`.

**The cause.** The warning was a sentence for the page, apart from the field that the API and *All that match* read.

**The fix.** Both come from `screens.Gaps`. The record's judge no longer excuses a silent miss in a conversation that has had a restriction.

**The test.** `TestASearchWithoutTheKeysIsNotCalledComplete` and `TestAllThatMatchSaysThatItsListWasIncomplete`.

**The cost.** A search walks the rows twice more, in memory. A script that waits for `incomplete` to end should read `gaps`.
