# Bug 408: a disk whose errors passed cost its node its vote

**How it showed.** In seed 378 of the check a node started on a disk that gave only errors, gave up its seat, and was missed when another disk was lost. And a disk that failed for the first 3 s was never read again.

Both were mended in 3a7307e: see [disks lie](../disks-lie.md#a-disk-that-only-gives-errors). The two cases that first showed them pass. Two things were left.

- **The errors could pass between the last reading and the write that tries the disk.** The node then set a sound copy aside. It now reads the disk once more after that write.
- **It said that its data was damaged,** for which seed 378 failed again once the check no longer excused that. An error of the disk's is now told as one, in the log, in the status, and by a lone node that cannot start. The seed then passed.

**Tests.** `TestADiskThatFailsForAWhileKeepsItsCopyAndItsSeat`, `TestADiskThatMendsAtTheLastMomentKeepsItsCopy`.

**Cost.** A disk with a lasting bad sector is read once more before it is set aside.

**Attacked.** The new words also hid from the check a node that gives its copy up for errors. A node that does so, since its disk takes a write and still cannot be read, now calls its data damaged, which fails any seed
that has not flipped its bits: `TestANodeThatGivesUpACopyForItsErrorsCallsItDamaged`.

**Found by** the outside review of 2100203, where it looked at faults.
