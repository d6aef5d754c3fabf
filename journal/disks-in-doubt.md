# A disk in doubt is refused

**Problem.** Ten known issues were about old or damaged disks. Most came from one choice: a node's own sum condemned a lone node's disk, but was only a hint to a node with peers, and a lone node with no sum was believed.

**The rule now.** Every copy must add up to its own sum, and the sum is of what etcd applied. A copy that does not is damaged, and is rebuilt from a peer or the log.

| row | what was done | test |
| --- | --- | --- |
| 103 | A revision enters the sum from etcd's watch, and no longer from the database's file. Only what a start replays, and a database that was sent, are still read back: the log or the proof vouches for those. | `TestARecordThatIsWrongBeforeItsFirstSumStopsALoneNode`, `TestARecordThatIsWrongBeforeItsFirstSumIsSentToNobody` |
| 120 | A lone disk that has served must have a sum that covers it. A restore and the converter write one. `salvage` asks first. | `TestALoneNodeWithNoGoodSumIsRefused` |
| K107 | Of two copies that differ, the one that fails its own sum stops. The row stays for a wrong copy that has no sum. | `TestOfTwoCopiesThatDifferTheWrongOneStopsWithNoThird` |
| 2002 | A node that has a mark sends a relay nothing until it has compared that relay's record. | `TestTheLaterDiskServesAfterAnOldOneWasRefusedLate` |
| 2207 | A converted disk that gives up writes leaves a file, which fails `/healthz` until an operator removes it. Nobody can tell whether they were confirmed (limit 3), so Wick says that. | `TestAConvertedDiskThatMissedTheFirstStartCatchesUp` |

A false alarm would now stop a whole cell. `TestNoDiskOfACellFailsItsSumAfterACrash` reads 72 copies of running disks, of which 37 were ahead of their sums, and `TestRestartsUnderHurriedProofs -attack 120s` passed once.
The cost of encoding each record a second time was not measured.

**Options that lost, on paper.**

- *Send no copy without a witness,* which would delete the sums of nodes with peers. A cell with one node gone and one far behind would then wait for an operator, with two sound disks.
- *Compare the watch with the disk, and keep the disk's sum.* The verdict would live only in memory, and a restart would accept the record.
- *Refuse a masthead with one recipient* (K17). The guide of 5bf3af76 writes such a masthead, and the row's own case, that every key is lost, would remain.

The two tests of a dispute now take the wrong copy's sum away first, since it would otherwise settle the matter. They check what they did.

**Proposed as limits,** and [since challenged](cutting-the-cell.md#the-limits):

| row | limit | argument | how it might be refuted |
| --- | --- | --- | --- |
| 655 | 3 | A copy that has paused with no file open cannot be told from one that has ended. What lands later is damage, which is refused, and the original is unharmed. | A command that puts a disk back, in place of `cp`. |
| 261 | 2 | With the spools, the archives and the relays' marks all gone, nothing has seen the line that was, and the operator has said that it is new. | The authorities could remember that the cell has served. |
| K17 | 1 | Nothing opens data with no key left. The guide makes a spare key for documents. | A guide is no default, and nothing makes the root's spare. |
| K107 | 2 | Two copies differ, no third is current, and the wrong one has no sum: there is no witness. | The log in the archive could be replayed to decide. |
| K32 | 7 | A flipped bit is seen only by reading it. One in a key or a value fails the read at once, and a pass through the rest can go no faster than the disk. | A record's revision and version are not under its seal, and could be checked at each read. |
| 409 | none | It is the rule above, and the fault model's row for a lone desk: it stops, and a restore or a salvage loses nothing. | It costs an operator's step. |
