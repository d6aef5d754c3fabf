# Bug 120: a lone node served some databases with one bad bit as sound

**How it showed.** Flipping every bit of a small database's tree: with one of them, the root pointed to another page, the examination passed, and the contents were not the same.
So it was with a deletion whose name turned into another key's, and with the length of the log's last record.

**Cause.** Such a database agrees with itself. Only another copy could show the difference, and a lone node has none.

**Fix.** Its witness is its own past (`replica/ownsum.go`). Each second, and as it stops, it adds its new records to a sum in `member/sum`, and every examination must arrive at that sum again.
Before a compaction would drop records that the sum counts, one pass checks the old sum and makes a new one, so a change is never taken into a sum unseen.
If the tree ends early, `salvage` looks for the rest in every page. For the log, see [119](bug-119-a-hole-in-the-log.md).

**Tests.** `TestEveryBadBitOfADatabaseIsFoundOrHarmless` and `TestEveryBadBitOfALogIsFoundOrHarmless` have lost their exceptions. `TestALoneNodeSeesADeletionTurnToAnotherKey`,
`TestALoneNodeSeesItsRootTurnToALeafAndIsSalvaged`, `TestALoneNodeThatRunsSeesARecordChange`.

**Cost.** On a lone node only: a small synced write in each second in which anything changed, and a pass through the spool before up to every second compaction. Neither was measured.

**Still open.** After a crash, the sum lacks up to the last second. A bit that turns in just that second's deletions or last page, or that raises the count of what the database has absorbed, is not seen:
`TestALoneNodeThatCrashedSeesItsCountOfTheLogGrow`. What is left to try is to do that second's log again from the sum's revision, as `salvage` does, and to compare.
