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

**The last second.** After a crash the sum lacks up to a second, and a bit that turned there was not seen. So a start does that second's log again from the sum's revision, and must arrive at the database's keys (`replica/redo.go`).
If it does not, `salvage` takes all of that second from the log. `TestALoneNodeThatCrashedSeesItsCountOfTheLogGrow` and `TestWhatFollowsTheSumIsHeldAgainstTheLog` failed before. It costs one more pass through the database, after a crash only.
A node whose sum is gone as well, or that has not yet made its first, still has no witness.

**Attacked.** A false alarm would stop a lone desk. One ran on ext4 under writes, deletions, swaps, compactions and scrubbing, and was stopped 302 times: 181 by a power cut, 58 by a kill, and the rest cleanly.
184 of those were with the log's redoing, and in 123 of them the sum was behind the database. No disk was called damaged, and no acknowledged write was lost.
Nor was one that grew to three nodes and shrank again, twice, and started with its old sum.

The redoing was also given 25 rounds of random writes, with nested conditions, counts, one key several times in a write, and prefixes that end in `0xff`. Each round was read with the sum from before it. The 20 that had no compaction were done again, and none was called damaged.

**Found by** the outside review of 2100203, where it looked at the project's own admissions.

**The first sum** is now saved before the node serves, and no longer a second later (`TestALoneNodeHasItsSumBeforeItsFirstWrite`).
A sum that is gone is still not called damage. A spool that an earlier release left in its first second has none, nor may a node whose cell has just shrunk to it alone, and both must open.
