# After a break or a cold start, every archive must answer

**The problem.** Six losses were left of [one rule for the lease](one-rule-for-the-lease.md): 3261, 3271, 3541, 3542, 3544 and 3546. Most came from letting *any one* archive vouch. That archive could be new, empty, a copy, or put back, and each patch ruled out one kind.

## The rule

- **A cold start** needs every archive to answer, with no later write and no claim (`replica/head.go`).
- **After a break,** a lease needs every archive to show no claim. They need not answer at once, and any desk's way to them will do (`archivelog/lease.go`).
- **A restore** claims 30 s after the authorities have shown the cell to be quiet, and only if it stayed so. It claims every archive that the log's last beat names, or asks for `--desks-are-off`. A folder counts only on the machine that used it, until that reboots.

Three witnesses stand in for a silent archive. None of them is on a disk.

| witness | shows | for |
| --- | --- | --- |
| A running desk | that it has every write, or had no break | as long as it runs |
| The machine's memory (`archiver/memory.go`), with one archive | how far its disk had got, and when its lease was last cleared, or its spool restored | 20 s, which no restore fits into |
| An operator | that no disk went back, and no restore has begun | a stretch that begins within 30 s |

So a loss needs *every* archive in the desks' file to have lost the evidence, which is limit 2 of the fault model.

**Deleted:** the kinds of archive that show nothing (empty, a minute behind, or a folder beside a bucket), and the restore's three rules for folders, which became one.
**Kept, against the plan:** the record's lists. The desks' side alone does not stop a restore that is given only copies, and a claim in one archive of two is one emptied bucket from a loss.

## The model

`model/witness_test.go` has one cell and three archives, which may be added, dropped, emptied, put back or copied. The disk may go back, the machine may reboot, and a true word may grow stale. It also checks that a true word always ends a wait.

| rule | states | verdict |
| --- | --- | --- |
| This one, with restores | 350,542 | safe |
| This one, with disks that go back | 270,672 | safe |
| This one, with both (`-large`) | 3,415,417 | safe |
| Any archive clears the lease (before) | 8,191 | loses: it was emptied |
| One that shows the cell's own log clears it | 8,369 | loses: it was put back to before the claim |
| One that shows the disk's last write starts the cell (before) | 11,643 | loses: it went back with the disk |
| An archive that the disk knows to be down need not answer: the lease | 27,632 | loses: it has the only claim that is left |
| The same, for a start | 393,084 | loses: it came back for a while, after the snapshot |

Seven more planted bugs are found, in the word, the restore's wait, the memory, and the restore's check of its archives.
`model/lease_test.go` now finds it safe to leave an archive out of a restore, which was its limit. The new model also found 3621, which is open.

**Not modelled:** the seconds between 20 and 30, several machines' memories, and a restore's own entry in the memory. That entry takes it that no second restore is under way. If one is, its claim in the answering archive is the only fence.

## Costs

| while an archive is down | before | now |
| --- | --- | --- |
| One desk restarts, or each in turn, or a site is lost | goes on | goes on |
| The other goes down too | goes on | goes on |
| All desks, or a lone one, restart or lose the authorities for under 20 s | went on, if the other was a bucket | goes on |
| The same for longer, or they **reboot,** or all their clocks step 20 s ahead | went on, if the other was a bucket | waits for that archive, or for `proceed`. Dropping it ended the wait until 3841 |
| Two desks crash together, for that long, and the third runs | went on, if the other was a bucket | waits for the same (3843) |
| A restored spool starts over 20 s after its restore | served | waits for the same |

A restore with neither `--force` nor `--desks-are-off` takes 30 s longer: 35 s if the cell is long dead. With a folder, after a reboot, it needs that flag.
Each node with an archive writes some 150 bytes to `/dev/shm` five times a second. They hold a beat's number and a time. With no such folder, as outside Linux, every restart is a long one.

## Options for a quick restart

The first version had no memory. Then a lone desk could not restart at all beside a dead archive, since it sees just what it would in 3261. Four scripts and two tests that had passed then waited.

| witness | for | against |
| --- | --- | --- |
| **A file in memory** | No snapshot of a disk takes it back. | It is outside the spool's folder. |
| A stamp on the disk, with the boot's ID | It is in the folder. | A snapshot that is under 20 s old has it too. Not built. |
| The authorities say for how long they have told nobody that the cell was quiet | It would cover long breaks. | It needs a new field on the wire, and says nothing of the disks. Not built. |

## Wrong guesses

- **"A word is good for `QuietFor`,"** as 3542 proposed. A cell that has long been quiet could be claimed 4.5 s after the word. The restore must outwait it.
- **"Then ten seconds will do."** Three desks of five, beside an archive that hangs, took 18 s from the word to serving, and `TestPairsAndTriplesOfFaults` failed.
- **"One running desk vouches for two that restart together."** Only if the cell had listed it. Any two can commit.
- **"The seconds' model can follow each archive's answer."** That took 2.6 million states and 90 s. The model with no clock has that part.
