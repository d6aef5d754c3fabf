# 3544: with two folders, the one that went back with the machine vouches while the other is unmounted

**Found by** the second outside test of the lease and the cold start.

**How it showed.** A lone desk has a folder beside its spool, and one on another disk. Its own disk goes back to a snapshot, the first relay has restarted, and it starts before the other disk is mounted. In each of two runs it served without 5 notes that the second folder had, confirmed 5 more, and stopped once that was mounted.

**The cause.** `askHeads` in `replica/head.go` doubts a folder only if some archive is not a folder. It is what is left of 3404.

**The fix.** [Every archive must answer](../every-archive-answers.md) a cold start, of whatever kind it is. The rule for folders is deleted.

**The test.** `TestOneOfTwoFoldersVouchesForNoDisk`.

**The cost.** A cell that reboots whole, or stops for over 20 s, while an archive is down waits for it, or for `proceed`.
