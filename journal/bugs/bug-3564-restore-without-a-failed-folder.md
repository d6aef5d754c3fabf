# 3564: `restore --without` cannot leave out a folder whose disk has failed

**Found by** the second outside test of going back.

**How it showed.** The mirror's mount gave errors and the spool was lost. The restore ended with "mkdir: file exists".

**Cause.** The restore makes every archive's folder, and gives each to the desk, before it leaves any out.

**The fix.** It makes and gives away only the folders that it keeps. If one cannot be made, the error names `--without`.

**The test.** `TestARestoreLeavesOutAFolderThatCannotBeMade`.

**The cost.** None.
