# 317: what was deleted stayed in the archive, or came back to it

| how it showed | the fix | the test |
| --- | --- | --- |
| A restore put back every part that the backup's folder had ever had. | A backup lists what the archive no longer has, in the file `deleted`, and a restore passes over that unless its spool needs it. | `TestARestoreBringsBackNothingThatWasDeleted` |
| `--archive-only` put back what was deleted after the backup. | It goes by the running desks' spool. | the same |
| A restore that was then refused had already put parts back. | With one cell, it is refused first. | `TestARestoreOntoASpoolWithDataBringsBackNothing` |
| What was deleted between two runs of `move` stayed in the new archive. | The last run removes what the desks have noted as deleted: see [185](bug-185-a-move-deleted-the-only-copy.md). | `TestAMoveLeavesBehindWhatWasDeletedBetweenItsRuns` |
| A deletion from a folder that was not mounted counted as done. | The mark is looked for afterwards. | `TestARemovalFromAFolderThatIsNotMountedIsNotDone` |
| A part that the bucket kept, and denied, outlived its document. | It was already mended: a deletion waits for the mover. | `TestAPartThatTheArchiveKeepsAndDeniesGoesWithItsDocument` |
| With several cells, a restore put back what the cells that it leaves alone had deleted since the backup. | It asks each cell in the backup for its spool, and passes over what one that serves no longer needs. | `TestARestoreBringsBackNothingForACellThatItLeavesAlone` |
| A backup's folder kept every part that it ever had. | A whole backup takes out what the spool that it replaces needed, and both the new one and the archive lack, unless the folder has any other file. | `TestABackupGivesUpOnlyWhatNoSpoolOfItsFolderNeeds` |

Restoring only what the spool is known to need would be simpler, but any gap in that list would then lose data.

**The cost.** A backup lists both archives once more. Each removal takes two more small reads. A backup reads the earlier spool once more, so a spool that was copied out of the folder by hand no longer finds there what has been deleted since.
A restore of several cells waits six seconds for those that are empty, and needs temporary room for twice the spools.

**What is left.** A bucket that is moved back to, and was not emptied as `move` said, keeps what was deleted meanwhile (`TestGoingBackToAnArchiveLeavesNothingThereThatWasDeletedMeanwhile`, marked).
Removing what its successor lacks was tried, and was bug 136: that may be the only copy of something. It would have to ask the spool, whose desks are stopped by then.
A cell that is down during a restore gets back all that it had at the backup (`TestARestoreBringsBackNothingForACellThatIsDown`, marked). It cannot be asked, and may yet be restored, so to pass its parts over could lose them.
A backup's folder keeps what no spool of it ever needed, and what is deleted while it holds a second spool. The keys to all those are gone.

Two more ways were weighed, on paper. A move back could remove what both the successor and this desk's disk lack; but that disk knows no other cell's parts, and so it is 136 again with two cells.
A restore could leave out all of a cell that is down, for a later `--archive-only`; but its documents are then lost if the backup goes first. Each risks a document to be rid of parts that no desk can open.
So it is not shown that no fix is possible. A cell that serves again could hold the archive against its own spool, and that was not tried.

It stays open, and [the manual](../../docs/secrets.md#what-deleting-does-not-reach) states it. Such a sweep is safe only once each part's name says which cell wrote it, which is another format of the archive.

**Attacked.** The last two fixes each gave way: [196](bug-196-a-cell-emptied-during-a-restore.md) and [396](bug-396-a-copy-of-a-backups-folder.md). That a spool which is kept outside the folder loses what was deleted since was seen too, and the manual now says so.

**Found by** the outside review of 2100203, where it looked at the newsroom, the store, the promises and the project's own admissions.

**Since then: an operator's sweep.** The fear was that any gap in the list of what is needed would lose a document. `lanternpost-desk sweep` is a backup first, so it has every cell's spool, read after the archive was listed, and a copy of all that it removes.
It goes by names and not by parts, so an upload in flight, a damaged document and a segment that is not yet listed all stay. It also takes what began after a restore's backup, which nothing had removed before.
The desks still do not sweep by themselves: that would remove with no copy to fall back on. So the two marked tests, which demanded it of the move and the restore, are replaced by
`TestASweepRemovesWhatAMoveBackOrARestoreHasLeft`, which is less strict by one command. The manual states that as a limit.
