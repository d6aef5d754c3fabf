# 665: a node that waited spoilt a disk that was being copied back

**How it showed.** The only disk with a saved tip was copied back under a desk that waited, and the copy paused in the log for 30 s. The copy then differed from its original, and `status` said to salvage it. With a pause of 1 s the cell served the tip.

**The cause.** The fix for [760](bug-760-a-disk-put-back-unseen.md) read a folder that had been still for five seconds. That cuts off the log's torn end, and the rest of the copy then lands after a hole.

**The fix.** The node also wants a sign that the copy has ended, from the times of change that no program can set. Each file must be older than its last reading of the folder, as on a disk that is mounted.
Or it must be no later than the renaming of the member's folder, or the setting of that folder's times or owner, which is how a restore, `cp -a` and `chown -R` end. And no process may have one open for writing, which a lease tells. Until then it stays silent, and its log says to restart it.

A folder that already had data, and is changed in place, is held only to the lease.

**What lost.** Holding that to the times too: a disk with one file mended never started, as `TestADiskThatMendsAtTheLastMomentKeepsItsCopy` showed. The times alone: the first case ran `chown -R` just before its pause, and still failed. A longer wait, which a longer pause beats. Always waiting for a restart: a restore under a waiting desk would need one too.

**The test** is `TestADiskThatIsStillBeingCopiedUnderAWaitingNodeIsLeftAlone`.

**The cost.** A copy that ends in no such way needs a restart. One that pauses with no file open is still read unfinished, if the node is started then, or it is made over earlier data, or the folder's times or owner are then set. Those are open, as [655](bug-655-a-node-is-started-on-an-unfinished-copy.md).

**Attacked.** On the real programs, a disk was put back under a waiting desk by `cp -a`, by `tar`, by a `tar` that stopped for 20 s, by `cp -r` and `chown -R`, and by a rename. Each time its tip was served with no restart. A desk served after a restore under it, too. `rsync` and NFS were not tried.

**Found by** a tester of the fix for 760, on the real programs.
