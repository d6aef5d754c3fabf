# 3445: An unmounted folder passed if an old copy lay under the mount point

**Found by** the outside test of the commands and archives. **It showed** so: health passed, and a new document went to the desk's own disk.

**Cause.** The mount was checked only if there was no mark.

**Fix.** It is checked before the mark is read.

**Test.** `TestAFolderWhoseDiskIsAwayIsNotFilledWhereItIs`.

**Cost.** Whoever moves a folder off its disk on purpose, and keeps its path, must remove `archives-known`, as must one whose file is damaged. The refusal says so.
