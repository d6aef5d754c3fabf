# 760: a node that waited never looked at its disk again

**How it showed.** `status` said to put back any disk. One was put back under a desk that was waiting, and `status` went on naming an older one to salvage, which lacked a saved tip. A restore or a `create` under a waiting desk went unseen too.

**The cause.** The guard read the disk once, and again only after an error of the disk's.

**The fix.** At each round it compares the files' identities, sizes and times with those that it read. If they differ the node falls silent, so that the others wait for it. Once the folder has been left alone for five seconds it starts again, with every check of a start.

**What lost.** Reading the disk again at once. That repairs the log's end, and would spoil a log that is still being copied.

**The test** is `TestADiskThatIsPutBackUnderAWaitingNodeIsSeen`.

**The cost.** A listing of one folder, ten times a second, while a node waits.

**Found by** a tester of the operator's tools, on the real programs.

**Attacked** on the real programs, with a copy that paused. The node spoilt it: see [665](bug-665-a-waiting-node-spoilt-a-disk-that-was-being-copied.md).
