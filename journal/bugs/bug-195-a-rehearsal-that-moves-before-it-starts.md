# 195: a rehearsal that had yet to start could move the live bucket away

**How it showed.** A backup was restored with the live desks' file, and `move` was run at once, to give the copy a bucket of its own. With the live desks stopped or out of reach,
it took the mark off the live bucket, and told the operator to empty that.

**The cause.** [108's fix](bug-108-whose-archive.md) knows a desk's cluster by a file that the desk writes once it serves. With no such file, `move` asked nothing.

**The fix.** `move` refuses an archive that has a tenancy for the cell, on a desk that has never served.

**The test** is `TestARehearsalCannotMoveTheLiveArchive`.

**The cost.** `move` must be run on a desk that has served.

**Attacked.** The file could be an earlier cluster's: see [192](bug-192-a-restored-desk-named-the-earlier-cluster.md).

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
