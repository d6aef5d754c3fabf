# 3541: a restore knows the cell's archives only as of the log's last snapshot

**Found by** the second outside test of the lease and the cold start.

**How it showed.** A second bucket is added, and the office is then cut off. The operator takes that bucket out of the file, and the restore succeeds with no flag. The old desk reaches the new bucket and the authorities. It confirmed 9 replies, all lost, in each of two runs.

**The cause.** 3271 and 3401 rest on each beat's record naming the archives, but segments do not carry the record: `Follow` in `replica/logged.go` gives it to `beat`, and not to `change`. So a restore reads the snapshot's, which is up to 20 minutes old. By reading, the members that it asks are as old.

**Open. The fix to try.** Put the record in a segment whenever its archives, folders or members change. Or renew every lane's snapshot then, and let a new archive clear no lease until the others have that. The restore alone cannot mend it: a cell that has just gained an archive leaves the same log in the others as one that has not.

**The test.** `TestARestoreNoticesThatItLacksAnArchiveThatWasJustAdded` is marked.
