# 2540: two old disks start without the third

**Found by** [a comparison of the promises](../outside-check-level-7.md) with 5bf3af76's, and then shown on the real programs by the outside check of the record.

**How it showed.** One desk of three is out of reach, and both other disks go back to snapshots from after the log's last beat. The two started, and served without confirmed writes that the third still had.

**Cause.** Desks that had all restarted vouched for themselves. Two that return from a power cut look just like two that went back by a second.

**Fix.** [A majority starts only on a running desk's word](../a-running-desks-word.md), or on an operator's.

**The rest** was one old disk, a running desk that was left out, and an archive that had lost the note of that. [The list without notes](../the-list-without-notes.md) ended it, since no archive is now part of the rule.

**Test.** `TestTwoOldDisksWaitForTheThird`, `TestARunningNodeThatWasLeftOutVouchesForNobody`, `TestTheListLosesNoWrite`, the scenario `two-snapshots-return`, and in the model the planted bug "desks that have all restarted vouch for themselves".

**Cost.** If only two desks return from a power cut, they wait for the third, or for `wick cluster proceed`.
