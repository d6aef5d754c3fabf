# 3013: An archive that came back passed for filled

**Found by** the outside test of the operator's tools. **It showed** so: `/healthz` passed while it lacked a document, so the other was dropped and emptied.

**Cause.** Its old mark and signature stood for being filled.

**Fix.** Before it serves or puts, a desk strikes off the findings' list any archive that it lacks, or did not have in its last run. A list that is too short fails health, and starts a pass at once. Only a cell that has never kept anything lists its archives without a pass.

**Test.** `TestAnArchiveThatComesBackIsNotFilledUntilItHasCaughtUp`.

**Cost.** Health fails for one pass after an upgrade, or after an archive's address changes.
