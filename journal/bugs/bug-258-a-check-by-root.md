# 258: a check by root had the desk call its folder failed

**Found by** a tester of the operator's tools, on the real programs.

**How it showed.** After a restore, `install.sh` ran `lanternpost-desk check` as root. The desk's own probe was then denied, and `/healthz` said that the archive fails.

**The cause.** A probe leaves the directory `pr` in a folder, and that was root's.

**The fix.** The check gives it to the desk's user, which also mends a folder that has one already.

**The test** is `TestACheckByRootLeavesNothingThatTheDeskCannotUse`.

**The cost.** None.
