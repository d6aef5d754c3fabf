# 186: a backup that lacked a cell was called damaged

**Found by** a tester of the operator's tools, on the real programs.

**How it showed.** With one cell down, a backup puts the others in `spool.next.incomplete`. `lanternpost-desk restore` refused that sound file as cut short, so an operator would go back to the last whole one, and lose all since.

**The cause.** A cell's part of the zip file is begun before the cell is asked, so one that is down leaves a scrap. Only the cells in the list count, but three of the readers went by the parts.

**The fix.** All go by the list, in `cells.PartsOf`. Files that were written before are read too.

**The test** is `TestABackupThatLacksACellCanBeRead`.

**The cost.** None.
