# 651: a salvage dropped the only copy of a packed session

**How it showed.** A disk had lost the upper half of one split of a vault, and the lower half of the next. The stale upper vault then had the only copy of the lost one's sessions, and the salvage took them out of it.

**Cause.** The fix for [147](bug-147-half-of-a-split.md) took a session that a later vault lacks for one that had been deleted or unpacked.

**Fix.** It moves into that vault if a shared entry still names it, and it has no key for a tomb. A conversation's line is such an entry, and a deletion takes the place in the line first.
To keep every such session would have brought 147 back.

**Test.** `TestMendKeepsAnOnlyCopyThatWasNotDeleted`, which fails without it. It was not shown on the real programs.

**Cost.** A salvage that finds vaults at odds reads the database twice more. The copy is as old as the stale vault.

**Limit.** A session that no entry names was still lost with its own vault, so [696](bug-696-an-only-copy-that-no-entry-names.md) has replaced this rule.

**Attacked** by reading, and on the real programs: see 696. A void conversation does have a line, and was kept.

**Found by** a tester of the fix for 147, by reading.
