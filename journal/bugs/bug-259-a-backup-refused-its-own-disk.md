# 259: a backup refused a disk of its own

**Found by** a tester of the operator's tools, on the real programs.

**How it showed.** The manual says to mount a disk at the backup's folder. The first backup there failed: it "has other files".

**The cause.** A new file system has `lost+found`.

**The fix.** That name does not count.

**The test** is `TestABackupMayHaveADiskOfItsOwn`.

**The cost.** None.
