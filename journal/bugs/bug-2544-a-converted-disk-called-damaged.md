# 2544: a converted disk was called damaged

**Found by** the record, seed 79090, `recent-upgrade-restore`, at 50ffff86. It broke P14.

**How it showed.** Three desks of 5bf3af76 were stopped in good order, one of them just after a pause of 12 s, and were converted and started. Six seconds later one that had not been paused logged "this node's copy is damaged: its records are not those that it saved".
It set its disk aside, joined as a new member, and served five seconds after that. Nothing had damaged it, and nothing was lost. By the manual, two such desks would stop the cell.

**Cause.** Each converted disk has a sum of its own records, and all but the most advanced are then sent that one's database. A sum is held against any database that is no further compacted, and the converter compacts to the disk's revision, times `ranks`, plus its rank.
The most advanced is chosen by its log, and an election makes a log longer and no revision later. So the database that was sent could have the earlier revision, and was held against another conversion's sum.
With its revision the later, as when all logs are equal, the sum was passed over. The run's disks were not kept, but only that order lets a converter's sum give this message, and the test gives it too. There both followers were condemned, and the cell waited for an operator.

**Fix.** A node drops a sum that the converter made before it takes the leader's database (`dropConvertedSum`). Its next comes from a proof that others agree with.
The converter must still write one: the most advanced disk has no witness, and is sent only on its own sum.

**Test.** `TestAConvertedDiskIsNotDamagedByACopyOfAnEarlierRevision`, which failed before. Seed 79090 was not run again.
