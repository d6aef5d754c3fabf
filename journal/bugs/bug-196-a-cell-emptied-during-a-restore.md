# 196: a restore succeeded, and left a cell without some of its documents

**How it showed.** Cell 0 was lost, and cell 1 still served as the restore began. While the parts were copied, cell 1 was emptied too, to take it back to the backup.
The command restored both and exited 0. The conversations that cell 1 had deleted since the backup were back, and their documents were lost.

**Cause.** A fix of [317](bug-317-archive-leftovers.md) passes over what a cell that serves has deleted. It asked before the copy, which may take hours, and which cells are restored is decided after it.

**Fix.** Once the spools are restored, it asks again about what it has passed over, and copies what is now needed.

**Test.** `TestARestoreBringsBackAllForACellThatIsEmptiedMeanwhile`.

**Cost.** A restore that has passed over anything reads the spools that serve a second time, and may wait six more seconds. The desks can be started meanwhile. Until it ends, such a cell shows those documents as lost.

**Found by** a tester of the fix for 317, on the real programs.
