# 277: the status said "serving" of nodes that could serve no source

**Found by** a tester of the core, on the real programs.

**How it showed.** Three nodes started where they could reach no node of the mix network. `wick cluster status` exited 0, and each was "serving" with no shard. `install.sh` ends with that check.

**The cause.** The status knew of the spool, and of trouble only if a node had given its shards to one that was better off. Trouble that all share moves no shard.

**The fix.** A node's report also says why it is unfit: until its first view, and once anything has disabled it for four seconds. The status then says "serves no source", and fails.
`wick cluster whole` excuses that, so the restart that mends it is not held up. Backups and changes of members go on as before.

**The tests.** `TestStatusFailsWhileNoNodeCanReachTheMixNetwork` and `TestStatusFailsForALoneNodeWhoseCertificateHasRunOut`. Each fails without the fix.

**The cost.** One more field in an answer, which earlier programs ignore. A script that waits for the status now waits for the mix network too.
