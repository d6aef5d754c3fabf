# 640: two backups into one folder left one that lacked a document

**How it showed.** One backup was held up just before it put its spool in place. A second one, into the same folder, took its spool after a new document had come, and was killed.
The first said that the folder held the whole newsroom. A restore from it named that document as missing, and the earlier `spool.backup` was gone.

**Cause.** Both write `spool.next`. The first renamed the second's, having copied the parts that its own needed.

**Fix.** A backup locks its folder, and a second is refused. The child that writes the spool inherits the lock, since it may outlive a backup that is killed.

**Test.** `TestAFolderTakesOneBackupAtATime`, which fails without it. On the real programs the second backup of the same case was refused.

**Cost.** A backup that hangs keeps later ones out until it is stopped. They fail, and say so.

**Its limit,** by reading: a file system with no locks, or one that two machines share and whose locks on a folder are each machine's own, keeps nobody out.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** on the real programs. Four backups were started at once into one folder, and one was then killed: the late ones were refused, and the next after the kill was whole. The test fails without the fix.

## The limit, closed

A backup also makes the file `being-written`, only if it is absent, with its machine's name. It takes over one that is there only if that has its own name and the system's lock shows that no other backup runs here.
The test is `TestABackupKeepsOutOfAFolderThatAnotherMachineWritesTo`. The cost: after a kill on a file system with no locks, or from another machine, the operator must remove that file, and is told so.
