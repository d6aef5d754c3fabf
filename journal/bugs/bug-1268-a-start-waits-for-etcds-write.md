# 1268: a new node is slow to serve among faults

**Found by** check 30005, in [the refused work](../refused-work.md).

**How it showed.** A replacement took 125 s to serve, against a limit of two minutes.

**The cause.** By its logs, it waited for etcd's first write. etcd repeats that every six seconds, and the cluster had a leader for only a second at a time.

**The fix.** A starting node also makes a write of its own each second.

**The test.** `TestAStartDoesNotWaitForEtcdToRepeatALostWrite`. The seed held once on the refused work, and was not run here.

**The cost.** A small write a second while a start waits.
