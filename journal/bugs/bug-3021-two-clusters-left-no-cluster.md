# 3021: The manual's "Two clusters" left no cluster

**Found by** the outside test of the operator's tools. **It showed** so: the earlier disks met the claim, and told the operator to move them away too.

**Cause.** The section was older than claims, which never let an earlier disk serve again.

**Fix.** The section and the refusal say to salvage the best earlier disk, and restore that.

**Test.** The recipe was followed on three real desks, which then served with their tip and sign-ins. `TestARecoveryThatIsCutShortCanBeRunAgain` has a restore over a claim that never served.

**Cost.** None.
