# Bug 212: a follower that crashed while its log waited was called damaged

**How it showed.** "Its log ends before its database does", of a sound disk. It cost a whole copy, and a folder set aside.

**Cause.** etcd applies what the others have committed while its own log is still taking it, so the database can be flushed first.

**Fix.** That is damage only if the cluster has no other voter. Otherwise it is at worst an old disk, which the guard allows for at every start.

**Test.** `TestAFollowerWhoseDatabaseIsAheadOfItsLogKeepsItsCopy`. The first case, which holds the log's lock and copies the disk ten times, failed before and passes now.

**Cost.** None.

**Found by** the outside review of 2100203, where it looked at the store.
