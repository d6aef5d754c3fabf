# Bug 215: a flood exempted itself from "All that match"

**How it showed.** Sources that voided their codenames could not be marked or deleted in bulk.

**Cause.** Lanternpost's own note counted as an editor's, in one of the two places that count notes.

**Fix.** Both use one count.

**Test.** `TestAFloodThatVoidsItsCodenamesCanBeCleared`.

**Cost.** None.

**Found by** the outside review of 2100203, where it looked at the newsroom and security.
