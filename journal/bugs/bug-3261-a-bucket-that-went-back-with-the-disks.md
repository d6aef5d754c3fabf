# 3261: disks that have all gone back pass a cold start, if the only bucket that answers went back with them

**Found by** reading, while K14 was mended.

**The cause.** Any one archive could vouch for a cold start. One that went back with the disks shows just what a sound one would, and only the silent archive can tell.

**The fix.** [Every archive must answer](../every-archive-answers.md), unless a running desk, the machine's memory or an operator vouches.

**The tests.** `TestABucketThatWentBackWithTheDisksVouchesForNone`, `TestAMachineVouchesForNoDiskThatHasJustGoneBack`, and three plants in `model/witness_test.go`.

**The cost.** One dead archive and a power cut stop the line until an operator acts. So do one dead archive and a stop of every desk for over 20 s.
