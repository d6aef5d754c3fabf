# 745: the status succeeded while removed desks were taken for members

**How it showed.** Two of three desks had been removed from the cluster, and were still in `hosts.toml`. `install.sh` started them, said "All are running" and exited with 0.
So did `wick cluster status`, even on those two. There was one copy of the spool.

**Cause.** A removed node's row counted as well, so that one could be taken out without an alarm.

**Fix.** The status fails if the file's own node is no member, or if one of its `peers` runs and has been removed. `wick cluster whole` is as it was, so a cluster that shrinks can still be restarted.

**Test.** `TestStatusFailsWhileARemovedNodeIsTakenForAMember`, which fails without it. On the real programs the status then failed on the member and on a removed desk, and a cluster then shrank from three desks to one by the manual.

**Cost.** After `remove`, the status fails until that node is stopped or out of `peers`.

**What is as it was.** The member's `/healthz` succeeds: it is a whole cluster of one. A removed desk does not answer its own.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** on the real programs. A live desk of three was replaced, and the cluster then shrank to one. The status succeeded on every member after each change, and failed on the removed desk. `install.sh` was only read. The test fails without the fix.
