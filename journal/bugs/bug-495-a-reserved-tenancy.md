# 495: a restore could lock a cell that it left alone out of the bucket

**How it showed.** By reading [108's fix](bug-108-whose-archive.md), which made it. A bucket is lost along with one cell, and the restore is run a second time before another cell has written its tenancy again.
That cell then refused the bucket as another copy's, and so could neither keep documents nor show history.

**The cause.** A restore reserves the tenancy of every cell in the backup that has none. A cluster that had had its tenancy took the reservation for a rival's.

**The fix.** A reservation shuts no cluster out. It only holds back deletions, until `take-over`, and `/healthz` says so.

**The test** is `TestARestoreLocksNoCellThatItLeavesAloneOutOfTheArchive`.

**The cost.** Such a cell still needs `take-over`. To let it claim the reservation would let a rehearsal do so too.

**Attacked.** The fix let the live desks accept a rehearsal's own bucket, if the restore onto that had been run twice: see [191](bug-191-a-reserved-bucket-that-a-rehearsal-used.md). A reservation now shuts them out once a restored cluster of their cell has come.

That brought part of this back: if the live bucket lost `mark-0`, and had a visit from a restored cluster then or earlier, a reservation locked the live desks out.

**The second fix.** Whoever has the tenancy keeps a spare of it, `mark-N-held`, and no reservation shuts out the cluster that the spare names. It gives no right to delete.
The tests are `TestAnOldVisitLocksNoCellOut` and `TestARehearsalLocksNoCellOutOfAnArchiveThatHasLostItsTenancy`. It costs each node one more small read a minute.

A bucket that has lost both, and that a restored cluster of the same cell has then used, has the very marks of a rehearsal's own bucket. The live desks refuse it until `take-over`, as 191 requires.

**Attacked again,** on the real programs, with a rehearsal that deleted a conversation on a live bucket with no `mark-0`. The live desk kept every document and gave receipts. Its deletions waited for `take-over`, as `/healthz` said.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
