# 3541: a restore knows the cell's archives only as of the log's last snapshot

**Found by** the second outside test of the lease and the cold start.

**How it showed.** A second bucket is added, and the office is then cut off. The operator takes that bucket out of the file, and the restore succeeds with no flag. The old desk reaches the new bucket and the authorities. It confirmed 9 replies, all lost, in each of two runs.

**The cause.** 3271 and 3401 rest on each beat's record naming the archives, but segments do not carry the record: `Follow` in `replica/logged.go` gives it to `beat`, and not to `change`. So a restore reads the snapshot's, which is up to 20 minutes old. By reading, the members that it asks are as old.

**The fix.** Every segment carries its beat's record, so a restore knows the archives and the members as of the log's end. And a new archive no longer clears a lease alone: see [Every archive must answer](../every-archive-answers.md).

**The tests.** `TestARestoreNoticesThatItLacksAnArchiveThatWasJustAdded`, and the plant "a restore goes by the names in an old snapshot" in `model/witness_test.go`.

**The cost.** One record, some 500 bytes, in each segment. Its readers already took one there, so no level changes.
