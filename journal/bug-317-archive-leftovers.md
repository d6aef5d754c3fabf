# 317: what was deleted stayed in the archive, or came back to it

| how it showed | the fix | the test |
| --- | --- | --- |
| A restore put back every part that the backup's folder had ever had. | A backup lists what the archive no longer has, in the file `deleted`, and a restore passes over that unless its spool needs it. | `TestARestoreBringsBackNothingThatWasDeleted` |
| `--archive-only` put back what was deleted after the backup. | It goes by the running desks' spool. | the same |
| A restore that was then refused had already put parts back. | With one cell, it is refused first. | `TestARestoreOntoASpoolWithDataBringsBackNothing` |
| What was deleted between two runs of `move` stayed in the new archive. | The last run removes it, if the new archive was empty at the first. | `TestAMoveLeavesBehindWhatWasDeletedBetweenItsRuns` |
| A deletion from a folder that was not mounted counted as done. | The mark is looked for afterwards. | `TestARemovalFromAFolderThatIsNotMountedIsNotDone` |
| A part that the bucket kept, and denied, outlived its document. | It was already mended: a deletion waits for the mover. | `TestAPartThatTheArchiveKeepsAndDeniesGoesWithItsDocument` |

Restoring only what the spool is known to need would be simpler, but any gap in that list would then lose data.

**The cost.** A backup lists both archives once more. Each removal takes two more small reads.

**What is left.** With several cells, a restore also puts back what the cells that it leaves alone have deleted since the backup (`TestARestoreBringsBackNothingForACellThatItLeavesAlone`, marked).
It would have to ask each cell what it needs. A backup's own folder still keeps every part.
