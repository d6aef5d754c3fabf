# 3545: a folder that is away when the desk starts drops out of the record, so its copy passes for it

**Found by** the second outside test of the lease and the cold start.

**How it showed.** A lone desk with a folder and a bucket is off for half an hour, and starts with the folder's disk unmounted. It is cut off, and restored with no flag on a machine that has a copy of the folder. The disk is mounted, and the old desk hears the authorities. It confirmed 9 replies, all lost, in each of two runs.

**The cause.** `commit` in `archiver/run.go` records the births of only those folders that this process has listed. The half hour only makes a snapshot due (3541). It is what is left of 3401.

**Open. The fix to try.** Keep the last record's birth for a folder that has not been listed yet. Or record it as unknown, which takes the operator's word.

**The test.** `TestACopyDoesNotPassForAFolderThatWasAwayAtTheStart` is marked.
