# 3261: disks that have all gone back pass a cold start, if the only bucket that answers went back with them

**Found by** reading, while K14 was mended. It is open.

**The attempt.** 3404's fix refuses an archive that is empty, a minute older than the disks, or on the machine. One that went back to within that minute shows just what a sound one would. Only the silent archive can tell. To wait for every archive would end it, and then one dead archive and a power cut would stop the line, which the fault model promises to ride out. Not built.

**The test.** `TestABucketThatWentBackWithTheDisksVouchesForNone`, which is marked.
