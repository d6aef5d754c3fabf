# 3843: With an archive down, two desks that crash together wait for an operator, though the third runs.

**Found by** the outside test of the lease. Two desks were killed together, and started 30 s later. Nothing was confirmed until `proceed`. The manual said that only a stop of all desks does that.

**Cause.** A running desk vouches for the disks only if the cell had listed it. Two that die together leave no list.

**Open.** The third sees the same if the two were cut off from it, committed by themselves, and went back with the archive that answers. Only the silent archive could tell these apart, so serving would bring 3261 back. The manual and the fault model now name the case. It is an exception to "with one archive down, chat goes on".

**Test.** `TestTwoNodesThatCrashTogetherReturnBesideADeadArchive`, marked.
