# 3545: a folder that is away when the desk starts drops out of the record, so its copy passes for it

**Found by** the second outside test of the lease and the cold start.

**How it showed.** A lone desk with a folder and a bucket is off for half an hour, and starts with the folder's disk unmounted. It is cut off, and restored with no flag on a machine that has a copy of the folder. The disk is mounted, and the old desk hears the authorities. It confirmed 9 replies, all lost, in each of two runs.

**The cause.** `commit` in `archiver/run.go` records the births of only those folders that this process has listed. The half hour only makes a snapshot due (3541). It is what is left of 3401.

**The fix.** The restore asks for `--desks-are-off` if the record names a folder and lacks its birth (`checkAllClaimable`). What the desks record is unchanged. A record of 84cdfc99 names no archive, and a file system that keeps no births gives none, so neither is caught.

**The test.** `TestACopyDoesNotPassForAFolderThatWasAwayAtTheStart`.

**The cost.** The real folder takes the flag too, if the log's last snapshot was made before a desk had listed it.
