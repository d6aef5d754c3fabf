# Bug 341: a node that started on a full disk crashed in a loop

**How it showed.** In the check, as a panic at each start ("failed to save snapshot"), or as "failed to read WAL, cannot be repaired" of a sound log. Nothing was lost.

**Cause.** etcd ends the process when it cannot write, and it was started whatever room there was.

**Fix.** Unless 17 MiB can be had, the node first removes what it can do without, and then waits, and says in its log and to `status` that its disk is full and its data sound. It starts by itself once there is room.

**Test.** `TestANodeThatStartsOnAFullDiskWaitsForRoom`, on ext4. It needs root. Without the fix it ends with "cannot be repaired".

**Cost.** A node with less room than that does not start, even if it could have made room by giving up its copy. One whose disk fills as it runs still ends once, with etcd's words.

**Found by** the check.
