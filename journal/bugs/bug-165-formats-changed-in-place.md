# 165: a spool from 2100203 was opened and misread

**How it showed.** By reading, and then by giving today's code 2100203's own sample of a conversation's head: "malformed encoding".
A spool that called itself level 2 was opened and written to.

**The cause.** 3a7307e changed several formats, rewrote their samples, and raised no version:

| what | with data or nodes of 2100203 |
| --- | --- |
| a conversation's head gained a time in its middle | no head can be read (run) |
| the ledger of seats gained a count for each shard | it is too short to decode, and the node does not start (read) |
| chores have other words | a document that was being deleted stays in the archive (read) |
| a proof sums other records, under the same method's name | two old nodes outvote an upgraded one, which is called damaged (read) |
| a return's last batch of records travels in `newsroom.join/1` | an old owner drops that history (read) |

**The fix.** The spool's level is 3, and no earlier one is read. A disk or a backup of level 2 is refused before anything is changed, and 2100203 refuses level 3 by the same rule.
The samples are renamed, and the backup's is made afresh.

**The test.** `TestASpoolOfLevelTwoIsRefusedAndLeftAsItIs`, which fails without the fix.

**The cost.** Data from 2100203 is not carried over. Nothing has been released, and the changelog already said so.

**What was considered.** The head, the ledger and the chores could each be read in both forms. But old and new nodes could then still meet in one cell, where the last two rows apply, and only a level keeps them apart.

**Attacked.** A spool that 2100203's own store had written was refused plainly, by a start and by a salvage, and no file of it changed.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
