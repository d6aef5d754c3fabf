# 371: a disk's error as etcd opened its database was a panic

**How it showed.** Seed 30002 of the check, in which a fifth of a node's writes failed for five seconds. The node died with a stack and the exit code 2. Nothing was lost.

**Cause.** etcd panics there in a goroutine of its own, which no `recover` of ours reaches.

**Fix.** Four such failures end the program as a failed write to the log does, with the error and the exit code 1, if the error is EIO or ENOSPC. Only the first was seen; the other three were found by reading.

**Test.** `TestADiskThatFailsAsEtcdOpensItEndsTheProgramWithoutAPanic`.

**Cost.** None.

The same run had a sound log called damaged. That was the new trial's fault: it cut a failing write short in the middle of a sector, as Linux does not, and such an end cannot be told from bits that have rotted to zero. It now cuts at a sector's end.

**Found by** the check, in the run named here.
