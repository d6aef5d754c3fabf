# 3444: A neighbour's bucket with a rotten mark was taken over

**Found by** the outside test of the commands and archives. **It showed** so: named as a mirror by mistake, it got our mark, and `sweep` removed its parts.

**Cause.** A damaged mark named nobody, and so passed.

**Fix.** It passes only in an archive that this desk has used, that has a log under the newsroom's keys, or that nobody has used. The address in each signature would have shown nothing of the archives that exist already.

**Test.** `TestADamagedMarkPassesOnlyWithOtherEvidence`.

**Cost.** An archive of our own with a damaged mark and none of that evidence, as at an upgrade from level 6, counts as down until the operator removes the mark. The refusal says how.
