# 3401: a restore asked for no word, though the old desk's folder got no claim

**Found by** the outside test of the lease and the cold start.

**How it showed.** A backup was restored into a new machine's empty folder, or the log beside a copy of the folder. The old desk found no claim in its own, and confirmed replies that were lost.

**The cause.** The check was skipped if no archive had a log, and any log passed for proof that a folder was the same one.

**The fix.** The check has no exceptions, for backups or `--go-back`. Each beat's record has the time of birth of each folder, which a copy does not keep. Comparing the logs' ends would not do: the copy in the script is under a second old. The warning about old desks is always printed.

**The test.** `TestAFolderThatIsNewOrACopyTakesTheOperatorsWord`.

**The cost.** `--desks-are-off` for a restore into a folder that is new or copied, or a renamed bucket. One `statx` for each listing of a folder. What is left is under 3271.
