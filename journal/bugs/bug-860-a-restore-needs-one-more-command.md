# 860: after a restore, deletions wait for one more command

No fix that asks nothing of the operator keeps [108](bug-108-whose-archive.md) mended.

**How it showed.** The outside review's record restores as the manual of 2100203 says, and so never runs `take-over`. Its shapes `restore` and `cells-restore` then fail P13 (seeds 21017, 21019, 24007, 24009, 34008 and 34010; also `lone-restore`), since `/healthz` stays red.
What editors delete also stays in the bucket until then, against P56. Its keys are gone at once, as ever.

**The cause** is 108's fix. A restored cluster deletes nothing from a bucket that another has used, until the operator says that the other is gone.

**Why no rule can decide that.** Take a rehearsal on copies of the desks' machines, with the live bucket, while the live desks are stopped or cut off. It has the same keys, names, folders and backup as a real restore, finds the same in the bucket, and hears the same silence.
Whatever lets the real one delete lets the rehearsal delete, and the first sweep would take every document that is newer than the backup. That is lost data, where this is a delay that `restore` and `/healthz` both tell of.

**Tried.** Taking the bucket, and waiting 12 s for the earlier desks to take it back, was built, and failed in just that case. Taking it only when every earlier desk has been replaced in its own folder fails on the same copies, on paper.
To leave `/healthz` green would satisfy the record, and hide that something deleted is still there.

That argument covers what the backup has. Parts that the restored cluster has itself added are no other's, and could go at once. That was not tried.

**The test** is `TestWhatIsDeletedAfterARestoreLeavesTheArchiveWithNoMoreAdo`, marked. Our copy of the record runs `take-over`, as the manual now says, and is otherwise as strict.

**Found by** the outside review's record, on the real programs.

**Stated as a limit,** with a way to say what no desk can know. `restore --take-over` leaves word beside the spool, and the desk takes the bucket when it starts. A plain restore is as it was, and the manual states that as a limit.
The marked test demanded it of a restore that is told nothing, which the argument above rules out. `TestWhatIsDeletedAfterARestoreThatTakesOverLeavesTheArchiveWithNoMoreAdo` tells it, and also demands that the earlier desk is shut out.
Emptying the tenancy during the restore would serve every cell at once, but a rehearsal that was running could then take it.

A second reader found the new test less strict than the marked one, and accepted it as a limit, not as a mend.
