# 3841: Dropping an archive that was down let old disks serve.

**Found by** the outside test of the lease. A lone desk went back to a snapshot, with its folder, while its bucket was down. It waited. The manual's first advice was to drop the bucket, and the desk then served without 4 of 4 confirmed notes.

**Cause.** "Every archive" meant those in the desk's file. So an edit counted as an answer, with none of the checks of `proceed`.

**Fix.** Each beat's record names the archives. At a cold start, one that the file lacks counts as silent (`CheckNoneDropped`). A running desk, the machine's memory or `proceed` stands in for it, as for any silent archive. So does a start of moments ago that every archive passed: without that, a test that replaced an archive right after its first start waited for ever, now and then. A new name that shows the cell's log counts as one that has moved. A node's own log is not missed. The manual and `restore` no longer offer dropping as a way out of a wait.

**Tests.** `archiver/dropped_test.go`.

**Cost.** To drop an archive, or replace it with an empty one, while all desks are stopped for over 20 s needs one `proceed`. A node with one archive now keeps its file in `/dev/shm` too.

**Not covered.** The records of 84cdfc99 name no archives, so nothing is missed at the first start after an upgrade. An old copy under a new name passes for the archive, which is limit 2. The model does not have this guard.
