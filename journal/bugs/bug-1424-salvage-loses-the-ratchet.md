# 1424: after a salvage had lost the ratchets, a restore undid a voiding

**Found by** the third outside test of the operator's tools.

**How it showed.** The salvaged cell drew a new ratchet. An earlier backup could not open a later decision, and the void codename got its history.

**Cause.** A decision that could not be opened was passed over.

**Fix.** It puts the restored cell [in doubt](../taken-away.md).

**Test.** `TestARestoreThatCannotOpenADecisionWithholdsEveryHistory`.

**Cost.** That restore withholds every history.
