# Bug 341: a node that started on a full disk crashed in a loop

**How it showed.** In the check, as a panic at each start ("failed to save snapshot"), or as "failed to read WAL, cannot be repaired" of a sound log. Nothing was lost.

**Cause.** etcd ends the process when it cannot write, and it was started whatever room there was.

**Fix.** Unless 40 MiB can be had, the node first removes what it can do without, and then waits, and says in its log and to `status` that its disk is full and its data sound. It starts by itself once there is room.
A running node looks four times a second. Under 17 MiB it stops in order, passes the lead on, and says the same.

**Test.** `TestANodeThatStartsOnAFullDiskWaitsForRoom`, on ext4. It needs root. Without the fix it ends with "cannot be repaired". `TestANodeWhoseDiskFillsStopsInOrder` is for the running node.

**Cost.** A node with less room than that does not start, even if it could have made room by giving up its copy. If the last 17 MiB go between two looks, etcd may still meet that first, and end the node once in its own words.

**Found by** the check.
