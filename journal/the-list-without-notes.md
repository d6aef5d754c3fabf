# The list without notes: modelled, and not yet built

**The problem.** [Absence notes](absence-notes.md) put an archive into the cell's own safety. One old disk and an archive that has lost its note still lose a write (the rest of [2540](bugs/bug-2540-two-old-disks-start-without-the-third.md)).
The cell waits if a desk and the archives fail together (2541), or if it has no archive and a second desk restarts (2503). And every commit waits for the slowest desk.

**The idea.** Normally the in-sync set is empty, and commits are plain Raft. When only a bare majority runs, it lists itself. Its running desks can then vouch for one that restarts.

## The verdict

**It can be built, but not as it was first put.** It needs rules 3 and 6 below. With them no search loses a write, and no archive is part of any rule.

**It does not end every wait that plain Raft would,** and notes do. It trades one loss and two waits for two other waits, both of which `proceed` ends. Safety comes first, so we would build it.

## The rules to build

A desk is *listed* as of an entry if it is then a voter, and in the set. A log's *unsettled* entries run from its last commit to its end.

**The leader.**

1. Commit nothing without a desk that is listed as of any unsettled entry. This is today's gate.
2. A list is a plain entry under rule 1. It is empty, or a bare majority with the leader in it. Any such entry is safe at any time.
3. Go on without a listed desk, for one term, if it asks, and has been stopped since before that term's election. Its disk may be sound, old or empty. The term that admits it waits for it again, so first commit a list without it.
   The servers [have this already](a-leader-that-gives-way.md). The operator's word excuses a desk that is off, as today.

**A start.**

4. If every desk answers, and none is empty, start as today.
5. Otherwise a sound majority must answer. So must every desk that the best log lists as of any unsettled entry, and an empty disk's answer counts. One must be a *voucher*: it has run since it caught up, and is listed as of every unsettled entry of its own log. The operator's word stands in for the listed desks and the voucher.
6. Such a start draws a block of terms at random, above all that it has seen. Each running desk takes that term before it answers. **So does a start by all that hears an empty disk,** which needs no voucher. That mends [3321](bugs/bug-3321-an-unmounted-disk-and-an-old-one-share-a-term.md).
7. The best log is the bar, as today.

**When to list** is not in the model, and decides how often the cell waits. Empty the list as soon as the absent desk has caught up, and have `whole` fail until then.
List only if every desk of the new list agrees that the other is gone or takes nothing. Otherwise one fault stops the cell: a leader loses its link to one desk, lists itself and the other, and then dies.

Rule 3 should not wait for the leader to be stuck for 3 s, since it is then the usual way back for a listed desk.

## Which waits end

From every state of a search the faults stop, any minority may be gone for good, and the rest must be able to commit (`model/waits_test.go`). That shows that a way out exists, and not that the servers' timers take it.

| once the faults have ended | the list |
| --- | --- |
| Every desk is back, and a majority of the disks is sound. | serves |
| A majority runs, and no listed desk is gone. | serves |
| A voucher runs, a sound majority is back, and no listed desk is gone. | serves |
| **A listed desk is gone,** and the one that was left out is back. | **waits.** Plain Raft serves, and so do notes. |
| One desk is gone, and another restarted **before the list was committed.** | **waits.** Notes serve, if an archive works. |
| A sound majority is back, no disk went back, and the operator gives his word. | serves |

Neither wait can be mended without a third party. Say that A and B are listed, and A falls silent. It may only be cut off, and would then vouch for B on an old disk, which lacks what B and C had gone on to commit.
The second wait is [pledges'](pledges.md) too. It lasts from a desk's loss until the roll call has noticed, and one commit. The fault model promises that case today, and `TestPairsAndTriplesOfFaults` and
`TestANodeMayBeRestartedTheMomentAfterAnotherIsCutOff` try it within 0.7 s. So the promise and both tests must change with the build. A desk that is asked to stop could first wait for the list, which leaves only crashes.

## The searches

`model/listworld_test.go` has the rules, on the desks and faults of `notesworld_test.go`. An emptied disk may get its data back, which counts as an old disk. Each search has three desks, three entries, one list and one old disk, unless it says otherwise.
Those marked large need `go test ./model -large -timeout 0 -run 'TheList|WhichWaits'`.

| no write is lost | states |
| --- | --- |
| a crash, and two starts | 140,593 |
| an empty disk in place of the old one, a crash and two starts | 34,997 |
| a removal | 92,780 |
| five desks, an empty disk, and two entries | 49,244 |
| large: two old disks, an empty one, a crash and two starts | 2,458,225 |
| large: the same, where the later start draws the higher block | 2,428,885 |
| large: two old disks, two crashes and three starts | 2,243,700 |
| large: two lists, four entries, a crash and two starts | 5,715,449 |
| large: the same, with an empty disk in place of the old one | 951,368 |
| large: an operator, an empty disk, two crashes and two starts | 1,660,470 |
| large: three become two, with an empty disk and four entries | 3,302,206 |
| large: three become four, or two, with an empty disk | 2,575,140 |
| large: five desks, and an empty disk | 3,926,903 |
| large: five desks, two old disks and two starts | 9,844,110 |

| each wait that is owed ends | states |
| --- | --- |
| an empty disk, a crash, and two entries | 35,161 |
| the same of five desks, with no old disk | 50,434 |
| large: an empty disk, a crash and two lists | 1,581,884 |
| large: five desks, an empty disk, a crash and two entries | 882,018 |
| large: an operator, two crashes, two lists, and an empty disk in place of the old one | 222,138 |
| large: today's notes, for every wait that Raft ends, with an empty disk and a crash | 405,267 |

Twelve planted bugs are caught, two of them as waits.

**Left out:** time, when to list, damaged disks, waits during a change of members, and a change of members together with an operator's word. A survey is one step, and so is an admission.

## What failed on the way

| the rules | result |
| --- | --- |
| As first put, with no rule 3. | A listed desk returns empty. Its replacement is a commit that waits for it, so the cell waits for ever, with every desk back. |
| Rule 3 for any desk that is stopped. | Loses a write, with one old disk and a crash. A stale leader counts what the old disk had acknowledged. |
| Rule 5, where an empty disk is no answer. | Five desks wait for ever, with a sound majority and a voucher. |
| Rule 6 only for a start by a majority. | Loses a write (3321). So do today's rules. |
| Rule 6, where a start by all draws a block and the running desks keep their terms. | Loses a write. A later start draws a lower block, since nothing orders two but a desk that has heard both. |

We expected two starts that draw the same block to lose a write, as they do with notes. None did, in 5,253,645 states. That is too little to drop the random part, which costs nothing.

## What it deletes

| where | what | lines, about |
| --- | --- | --- |
| package `notes` | books, notes, claims, probes and places. `Block`, `BlockOf`, `Next` and `Ordinal` stay. | 270 |
| `replica/noting.go` | all | 65 |
| `replica/listing.go` | probes, `isClean` and the opening of books | 80 |
| `replica/leader.go` | `leaveOut`, but for the operator's word, and `stall` | 50 |
| `replica/majority.go`, `insync.go` | claims and their pauses, `notesFail`, and each use of a book or its absentees | 50 |
| `replica/gate.go` | `pace`'s rests and witnesses. Something must still tell a desk that takes nothing. | 40 |
| `model/` | books, notes, claims and the archive | 120 |

`inSyncSet.Book` is stored, and is in each report, so it stays as a blank field until the next level. A cell of today has every desk listed. Its first leader needs them all, or the operator's word, to commit the empty list.
The archives' folder of notes can then be removed.
