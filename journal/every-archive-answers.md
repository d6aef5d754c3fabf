# After a break or a cold start, every archive must answer

**The problem.** Seven losses were left of [one rule for the lease](one-rule-for-the-lease.md): 3261, 3271, 3541, 3542, 3544, 3545 and 3546. Most came from letting *any one* archive vouch. That archive could be new, empty, a copy, or put back, and each patch ruled out one kind.

## The rule

- **A cold start** needs every archive to answer with no later write and no claim. A running desk that has all the writes, or an operator, stands in for them (`replica/head.go`).
- **After a break,** a lease needs every archive to show no claim. They need not answer at once, and any desk's way to them will do. A desk that had no break, or an operator, stands in for them (`archivelog/lease.go`).
- **An operator's word** is that no restore has begun. It is good for a stretch that begins within 30 s, and a restore claims no sooner than 30 s after it begins.
- **A restore** claims every archive that the log's last beat names, or asks for `--desks-are-off`. A folder counts only on the machine that used it, until that reboots.

So a loss needs *every* archive in the desks' file to have lost the evidence, which is limit 2 of the fault model.

**Deleted:** the kinds of archive that show nothing (empty, a minute behind, or a folder beside a bucket), and the restore's three rules for folders, which became one.
**Kept, against the plan:** the record's lists. The desks' side alone does not stop a restore that is given only copies, and a claim in one archive of two is one emptied bucket from a loss.

## The model

`model/witness_test.go` has one cell and three archives, which may be added, dropped, emptied, put back or copied. The disk may go back, and a true word may grow stale. It also checks that a true word always ends a wait.

| rule | states | verdict |
| --- | --- | --- |
| This one, with restores | 292,290 | safe |
| This one, with disks that go back | 188,847 | safe |
| Any archive clears the lease (before) | 8,019 | loses: it was emptied |
| One that shows the cell's own log clears it | 8,191 | loses: it was put back to before the claim |
| One that shows the disk's last write starts the cell (before) | 10,542 | loses: it went back with the disk |
| An archive that the disk knows to be down need not answer: the lease | 26,702 | loses: it has the only claim that is left |
| The same, for a start | 331,128 | loses: it came back for a while, after the snapshot |

Five more planted bugs are found: a word that covers a late stretch, a restore that does not outwait the word, a copy that passes for its folder, names from an old snapshot, and a word that is taken only at a start.
`model/lease_test.go` now finds it safe to leave an archive out of a restore, which was its limit. The new model also found 3621, which is open.

## Costs

| | before | now |
| --- | --- | --- |
| An archive is down, and one desk restarts, or each in turn, or a site is lost | goes on | goes on |
| Both are down, and nothing else happens | goes on | goes on |
| An archive is down, and **all desks restart. For a lone desk that is any restart** | went on, if the other was a bucket | waits for it, for `proceed`, or until it is dropped from the file |
| An archive is down, and the whole cell loses the authorities for 6 s | went on once they were back | waits for the same |
| The first start after `restore --without` | served | waits for the same |
| A restore of a cell that is long dead | 4.5 s | 30 s, during which it reads the log |
| A restore with a folder, after a reboot | no flag | `--desks-are-off` |

## Weighed for the lone desk, and not built

A lone desk that restarts beside a dead archive sees just what it would in 3261. Only a third witness can tell the two apart.

- **The kernel.** The same boot and the same files show that a disk has not gone back, except on ZFS. But they say nothing of a restore, unless the desk was away for under 10 s, which a large spool is not.
- **The authorities.** Each could say for how long it has told nobody that the cell was quiet. Most of them would then rule a restore out, and one that has restarted could say nothing. That needs a new field on the wire, and a time on the disk that no wrong clock spoils.

## Wrong guesses

- **"A word is good for `QuietFor`,"** as 3542 proposed. A cell that has long been quiet could be claimed 4.5 s after the word. The restore must outwait it.
- **"Then ten seconds will do."** Three desks of five, beside an archive that hangs, took 18 s from the word to their first heartbeat, and `TestPairsAndTriplesOfFaults` failed.
- **"The seconds' model can follow each archive's answer."** That took 2.6 million states and 90 s. The model with no clock has that part.
