# 655: a node that is started on an unfinished copy of its disk spoils it (open)

It is what is left of [665](bug-665-a-waiting-node-spoilt-a-disk-that-was-being-copied.md).

**How it shows.** A disk is being copied back, and the node is started before that has ended. It takes the log's unfinished end for a torn write, and cuts it off, and the rest of the copy lands after a hole.
By 665, the status may then say to salvage it, which loses what the original has. The original is unharmed, and can be copied again. A node that waits can do the same if a copy over earlier data pauses with no file open.

**Cause.** Nothing on a disk says that a copy has ended. One that has paused looks like a disk after a power cut, on which a node must start unattended.

**Why it is open.** At each start a node could wait while any file gives no lease, as a waiting one does. That was not built. It misses a pause between two files, and it would turn a file system that refuses
leases, as a network's may, into a node that never starts: today a restart is the way out of that wait. A mark that a copy writes last would do, but `cp` and `tar` write none.

**Test.** `TestANodeDoesNotStartOnADiskThatIsStillBeingCopied`, marked. It shows that the node starts; the harm was seen in 665.

**Found by** the author of the fix for 665, by reading.
