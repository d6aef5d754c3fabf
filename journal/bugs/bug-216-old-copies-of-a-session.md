# 216: old copies of a session

**How it showed.** An old copy of a source's folder, whose session a newer copy had ended and the service had forgotten, ended in good order if `End` was called at once.

**Cause.** A source takes *unknown* for agreement to its close, since the service may just have agreed and forgotten.

**Fix.** A source that closes before its life has had a reply does not say so until it has one, and until then *unknown* fails it. That is a saved flag, in version 3 of the state.
To put off the close itself was simpler, but a source that is offline could then not end its own side (`TestASourceIsEndingUntilTheServiceKnows`).

**Test.** `TestAnOldFolderDoesNotEndInGoodOrder`.

**Cost.** `End` just after a restart takes one more round trip.

## Disks that are all put back

**How it showed.** A cell whose disks were all put back by hand kept its era, and so spent blocks again. Its quiet sources found out only by their rare knocks.

**Cause.** Nothing on a disk can tell that from a restart. Only a node that has kept running knows that the spool has not gone back.

**Fix.** A node that starts empties its shelf, unless a running node has one of its rows with the same stamp. So no block outlasts a time at which the whole cell was stopped.
A source that sees all of its cell's nodes restart gives first aid at once, and then knocks. That took out the rule for a stock so new that a power cut could have taken it, and the wait of up to 30 s after a restore.

**Tests.** `TestACellWhoseDisksAreAllPutBackSpendsNoBlockTwice`, on real nodes, `TestRowsOutlastRestartsOnlyWhileSomeNodeRuns`, `TestAServiceWhoseDisksAreAllPutBackSpendsNoBlockTwice`
and `TestAQuietSourceIsToldOfDisksPutBackThatLackItsSession`.

**Cost.** Every restart of a whole cell, or of a lone node, has each of its sources send a new stock and a few knocks. A reply just after one then takes 2.7 s at the median and 9.8 s at most, in 2,000 simulated. `late-intake` kept its limits.
On the real programs, with no loss, 36 quiet sources heard from a restarted cell of three in 2.5 to 5.6 s, where it had taken 0.7 to 2.9.
A source's program from before this fix does not know to send more, and waits for its probe: 8 to 55 s. The cell cannot tell it, having no block.
A node that starts may wait 2 s for a frozen one, and fetches the whole shelf again if none answers.

That cost `blackout` 25 s, so [the first relays now witness](../watermarks.md) that no disk went back, and all of this is only for a cell in doubt.

**Tried before.** To inherit nothing and tell no source gave a median wait of 36 s, and to tell them as after a restore 17 s, against 0.8 s.

**Limits,** by reading. If most disks are put back while one node keeps running, that node vouches for the shelves.
If a node is listed again before the others' deaths are noticed, sources do not see a whole restart, and refill by their probes. With no majority of the authorities that is the rule, so any node's restart
then brings first aid: `TestTheStockIsMadeGoodThoughNoViewShowsTheWholeCellRestart`.

**Found by** the outside review of 2100203, where it looked at the project's own admissions.
