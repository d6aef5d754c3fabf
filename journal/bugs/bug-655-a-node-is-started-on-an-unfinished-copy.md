# 655: a node that is started on an unfinished copy of its disk spoils it

It is what is left of [665](bug-665-a-waiting-node-spoilt-a-disk-that-was-being-copied.md).

**How it shows.** A disk is being copied back, and the node is started before that has ended. It takes the log's unfinished end for a torn write, and cuts it off, and the rest of the copy lands after a hole.
By 665, the status may then say to salvage it, which loses what the original has. The original is unharmed, and can be copied again. A node that waits can do the same if a copy over earlier data pauses with no file open.

**Cause.** Nothing on a disk says that a copy has ended. One that has paused looks like a disk after a power cut, on which a node must start unattended.

**Fix.** At its first reading of a disk, and before it writes anything, a node looks whether any file has changed meanwhile, or is open for writing, which a lease tells. If so it waits, as one does under which a disk is put back,
until the folder has been still for five seconds with no file open. A refused lease counts only on the local file systems that are listed in `leasesTell`: a network's may refuse any, and the node would never start.

**Test.** `TestANodeDoesNotStartOnADiskThatIsStillBeingCopied`, which fails without it. It now also wants the log untouched, and the tip served once the copy has ended.
It also met a crash in 665's wait, for a caller that had set no log. The programs always set one.

On the real programs, three desks were started while `tar` had paused for 15 s in the log of the only disk with a tip. Before the fix the copy then differed from its original, and the status said to salvage it.
After it the copy was equal, and the tip was served with no restart (one run each).

**Cost.** Two more listings of the folder at each start. Any program that keeps a file of the spool open for writing now holds a start back, even if it writes nothing, and the log says so.
The helper of `TestALoneDiskThatGoesBad` did that, and now closes the file that it has spoilt. Nothing that it checks has changed.

**What is left.** A copy that has paused just between two files, or that has paused on another kind of file system. `TestANodeDoesNotStartOnACopyThatHasPausedBetweenTwoFiles` is marked for that. It shows that the node starts; the harm was seen in 665.
No file is then open, and each is whole. The disk is just what a finished `cp -r` would make of one that had lost the other files, and such a disk is promised a start with no operator.
A list of the files would tell, but is a new file, and may itself be copied last. To demand the last step of `cp -a`, as a waiting node does, would refuse every other copy for good, since a restart is the way out of that wait. Neither was built.

**Found by** the author of the fix for 665, by reading.

**Attacked** on the real programs, with one desk of three under load, on ext4 (two runs). No ordinary start waited: after a stop or a kill, with the old process still dying, beside a running `status`, backup and `tar`,
under a storm of the leases' signal, as another user than root, or on files of another owner. A program that held a file open, or kept opening them, held it back until about 4 s after it had let go.
Meanwhile the status says only "no answer", and the node's log says why. Nothing was lost.
The package's tests passed three times under the race detector. In the two runs that counted it, only this fix's own test met the new wait. Nor did any of 82 starts in a process that forked without pause.
By reading, a node whose files change while it first reads them, on a network's file system that refuses every lease, waits until it is restarted: `isWhole` does not ask `leasesTell`. No such file system was at hand.

**Second reading.** The rewritten test is stricter. The old one took any failure to start, and this one wants a wait, an untouched log, and then the tip. It fails without the fix, and also passes with the log cut where the old one cut it.
`fateSpoilt` is as strict: it closes its file sooner, after the same write, and judges the same fates.

## A missing file now counts as damage

A node writes nothing to a disk that it takes for damaged, and reads it again when it changes. So a paused copy does harm only if it reads as sound, and two shapes did:
a young disk with no database, which etcd would build again from the log; and one of a cluster that lacks the last file of its log, which looked like an older disk.
`checkNoneMissing` calls both damaged: a log with any write and no database, and a database that is ahead of a log whose last file is full. The marked test passes as it was, and
`TestACopyThatLacksAFileOfTheLogOrTheDatabaseIsNotTakenForSound` leaves out each file in turn.

**Not chosen: a list of the files and their sizes.** It may itself be copied last, and every earlier spool has none. After a kill it is stale, since the log gains and loses a file every few seconds under load.
**Nor a full last file alone as a sign.** All three nodes fill theirs at the same entry, so one power cut between filling it and making the next would condemn every disk. The database's being ahead rules that out for the leader.

**The cost.** A lone node that loses its database before its log has first been trimmed needs a salvage, as an older one always did.

**What is left is a limit, in the manual.** A copy over earlier data, or of a node that was killed in the second after it began a new file of its log, can pause where it is just what an older disk would be.
An older disk must start unattended. The manual now says to copy beside the folder and rename, which has no such moment. No command was built for those two steps.

Before it advises a salvage, `status` now says to copy again any disk under which a node ran (`TestDecide`).
