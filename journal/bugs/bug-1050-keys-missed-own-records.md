# 1050: `Tx.Keys("")` left out an attached session's own records

**Found by** the outside test of the core.

**How it showed.** `own/b` was listed in the step that put it, and not once it was saved.

**Cause.** One owner was chosen from the prefix, and a short prefix covers two.

**Fix.** `Keys` lists both, by the rule that `Get` uses: see [1040](bug-1040-a-detached-session-wrote-its-box.md).

**Test.** `TestStepsInAnyOrderHaveTheRecordsOfTheirBoxAndNoOthers`, a seeded test against a plain model, with restarts. It fails without the fix.

**Cost.** One more read for such a prefix.
