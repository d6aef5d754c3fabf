# 276: an empty node that joined a cluster of a retired level called its sound disk damaged

**Found by** a tester of the operator's tools, on the real programs.

**How it showed.** A new node with an empty disk was started beside nodes of 2100203. It was admitted, copied the spool, failed its proof, set the copy aside and began again, every few seconds. Nothing named the release.

**The cause.** The guard refused a cluster whose level is too new, and looked for one that is too old only on its own disk.

**The fix.** It checks the leader's level before it asks to be admitted, and stops with the words that an old disk gets. A node that merely waits with an old disk keeps nobody out.

**The test.** `TestAnEmptyNodeDoesNotJoinAClusterOfARetiredLevel`, which fails without the fix.

**The cost.** None.
