# 3282: if an archive loses the log's earlier objects, `/healthz` passes for up to a minute

**Found by** `make stores`, whose emptying of a bucket is not atomic. It is open.

**The cause.** Each beat's listing reaches back only to the beat before. The whole log is listed once a minute.

**Weighed, and not built.** To list it all every 4 s would add some 20,000 listings of 600 names each day, and receipts wait behind each. To get the snapshot's last part as often would move up to 4 MB each time, and miss a lost segment. Either only shortens the time.

**The test.** `TestAnArchiveThatLosesItsSnapshotIsSoonATrouble` is marked.
