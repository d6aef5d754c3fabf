# 188: a cell took another cell's bucket for its own

**Found by** a tester of the operator's tools, on the real programs.

**How it showed.** A second cell was given a bucket of its own by mistake, and gave receipts for documents there, while `/healthz` said that they waited in the spool. Its log said to give all cells one bucket.
The operator did. Every check passed, and those documents could no longer be opened.

**The cause.** The mark names only the newsroom, and an archive with no tenancy for a cell passed for that cell's, as it must after a move or a restore.

**The fix.** Each cell signs the archive that it uses, with a part `marked-by-N/0` that every whole copy carries. A new archive also gets `marked-by/0`, which says that all its cells have signed.
A cell that has had an archive refuses such a one if it has neither its tenancy, its spare nor its signature. `/healthz` and the log now say what is wrong, and to run `move`.
A list of cells in the mark would have taken a new version of that, which earlier desks refuse.

**The test** is `TestACellRefusesAnotherCellsArchiveUntilItsOwnIsMovedThere`. `TestABucketKeepsAConversationAndGetsBackWhatItLost` lists the two new parts among what stays.

**The cost.** Two more small reads a minute. A cell that is newer than the backup from which an emptied bucket is filled refuses that, until `take-over` is run on it.

**What is left.** An archive that was first marked before this fix, or by hand, has no `marked-by/0`, and is taken as before. Nothing says which cells have used it.

**Mended.** Every cell signs the archive that it uses, so one that has had an archive now refuses any that a desk has marked and that has no trace of it, with or without `marked-by/0`. The same test has that case. A mark that was put by hand still says to go on without, until the first desk replaces it. Each other cell may then need `take-over`.
