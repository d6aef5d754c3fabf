# K90: a source did nothing if the view was late to show that the cell had lost its blocks

**Found by** reading [the watermarks' limits](../watermarks.md#limits).

**Cause.** A source compared the shelves' names only in the view that showed a whole cell's restart. The authorities can list a node before they take its new report, and disks can be emptied in turn with no such restart.

**Fix.** A source refills once no listed node has a shelf that it had at the last snapshot. It takes its turn within 30 s, as after a restore. A service could already call for just that, by reporting a new era.

**The row's other half,** that first aid stops if all of it is lost, did not show. It goes on in the source's quiet slots until a snapshot confirms it, so each further try takes a quiet slot.

**Tests.** `TestAReplyResumesThoughTheViewIsLateToShowThatTheShelvesWereEmptied`, `TestASourceRefillsOnceEveryShelfThatHadItsStockIsEmptied` and `TestFirstAidGoesOnUntilASnapshotConfirmsIt`. All probes are lost in the first and the last.

**Cost.** Replacing every disk of a cell between two of a source's snapshots costs it a needless round of first aid.
