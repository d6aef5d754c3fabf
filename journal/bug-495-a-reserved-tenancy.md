# 495: a restore could lock a cell that it left alone out of the bucket

**How it showed.** By reading [108's fix](bug-108-whose-archive.md), which made it. A bucket is lost along with one cell, and the restore is run a second time before another cell has written its tenancy again.
That cell then refused the bucket as another copy's, and so could neither keep documents nor show history.

**The cause.** A restore reserves the tenancy of every cell in the backup that has none. A cluster that had had its tenancy took the reservation for a rival's.

**The fix.** A reservation shuts no cluster out. It only holds back deletions, until `take-over`, and `/healthz` says so.

**The test** is `TestARestoreLocksNoCellThatItLeavesAloneOutOfTheArchive`.

**The cost.** Such a cell still needs `take-over`. To let it claim the reservation would let a rehearsal do so too.

**Attacked.** The fix let the live desks accept a rehearsal's own bucket, if the restore onto that had been run twice: see [191](bug-191-a-reserved-bucket-that-a-rehearsal-used.md). A reservation now shuts them out once a restored cluster of their cell has come.

**Still open.** The fix of [191](bug-191-a-reserved-bucket-that-a-rehearsal-used.md) brought part of this back. If the live bucket lacks `mark-0`, and has had a visit from a restored cluster, a reservation locks the live desks out until `take-over`.
`TestAnOldVisitLocksNoCellOut` is marked. No fix was tried; `take-over` could remove the note of the visit. It is kept because 191 could lose data.
