# 3019: `status` succeeded though an archive had lost all that it had

**Found by** the outside test of outside services and everyday inputs. **It showed** so: its script was held back. With a mirror's disk unmounted across a restart, the folder was filled on the desk's own disk (U13).

**Cause.** The scrub's alarms reached `/healthz` alone, and never the node's verdict. And an unmounted folder looked emptied.

**Fix.** `Node.WatchAlarms` puts them in the verdict. A desk remembers each folder's mount point, in `archives-known` beside the spool. A folder with no mark, whose disk is no longer mounted there, counts as down. A bind mount of the desk's own file system is not told apart.

**Test.** `TestAFolderWhoseDiskIsAwayIsNotFilledWhereItIs`, and the tests in `lanternpost/newsroom/identity_test.go`, which ask the node.

**Cost.** A small file is read, and a few paths looked at, for each request to a folder. Receipts wait while the disk is away.
