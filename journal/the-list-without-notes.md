# The list without notes

**The problem.** [Absence notes](absence-notes.md) put an archive into the cell's own safety. One old disk and an archive that has lost its note still lose a write (the rest of [2540](bugs/bug-2540-two-old-disks-start-without-the-third.md)).
The cell waits if a desk and the archives fail together (2541), or if it has no archive and a second desk restarts (2503). And every commit waits for the slowest desk.

**The idea.** Normally the in-sync set is empty, and commits are plain Raft. When only a bare majority runs, it lists itself. Its running desks can then vouch for one that restarts.

## The verdict

**It is built, but not as it was first put.** It needs rules 3 and 6 below. With them no search loses a write, and no archive is part of any rule.

**It does not end every wait that plain Raft would,** and notes do. It trades one loss and two waits for two other waits, both of which `proceed` ends. Safety comes first, so we built it.

## The rules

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
The second wait is [pledges'](pledges.md) too. It lasts from a desk's loss until the roll call has noticed, and one commit. The fault model promised that case, and `TestPairsAndTriplesOfFaults` and
`TestANodeMayBeRestartedTheMomentAfterAnotherIsCutOff` tried it within 0.7 s. So the promise changed with the build. A desk that is asked to stop first waits for the list, which leaves only crashes.

## The searches

`model/listrules_test.go` has the rules, on the desks and faults of `listworld_test.go`. The model of notes was last in 558a14e7. An emptied disk may get its data back, which counts as an old disk. Each search has three desks, three entries, one list and one old disk, unless it says otherwise.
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

## As built

Package `notes`, `noting.go`, the probes, the claims and the gate's strikes are gone. `replica/roster.go` says when to list, and `listing.go` does it.

**To list** takes three things. Every desk that the leader hears misses the others. Where the roll call has no verdict, as on a desk that was never heard or whose disk is slow, that desk gives no report, or says that it has hung.
And each desk of the new list takes one more write. Without that, a follower that is heard and takes nothing would be listed during another's pause, and stop the cell.

**To empty,** the leader hears the absent desk, and that says that it has a vote. It need not have caught up: with its vote, plain Raft could already go on. `Open` waits up to 3 s for that, and `whole` fails meanwhile.

**A desk that is asked to stop** tells the leader, and waits up to 3 s for the list. On the real programs a stop took 0.02 to 0.17 s.

**No new level.** An earlier release's leader may go on without a listed desk, so a set that names a book makes no voucher here. That release in turn can neither note nor claim without a book. So each waits where it cannot trust the other.
A new leader empties such a set at once. If it is elected because an earlier release's leader has died, it waits for that desk, or for `proceed`. So an upgraded desk takes the lead as it starts ([3783](bugs/bug-3783-an-upgrade-waits-for-an-earlier-releases-leader.md)).

### What it gains

One write every 20 ms for 20 s, at the leader of three, in virtual time with instant links. The figures are the slowest write, and the time that all spent waiting.

| one follower | 558a14e7 | the list |
| --- | --- | --- |
| is well | 4 ms; 0.12 s | 4 ms; 0.12 s |
| has syncs of 80 ms | 80 ms; 16.0 s | 4 ms; 0.12 s |
| stalls for 200 ms in every 400 | 200 ms; 10.0 s | 4 ms; 0.12 s |
| stalls for 600 ms every 3.6 s | 328 ms; 1.09 s | 4 ms; 0.12 s |
| is cut off | 303 ms; 0.42 s | 4 ms; 0.13 s |

A desk that is cut off is unlisted, or the others listed, after 0.38 and 0.37 s. That is the second wait's window, and it is up to 2 s on machines that keep time badly.

### Can the second wait be avoided?

No. A runs, C is silent, and B returns from a crash. B and C may have elected a leader and committed while A was cut off, and B's disk may have gone back. To A that looks the same, unless it trusts a clock.
To list a bare majority at all times would end this wait, and let one death stop the cell.

### Wrong guesses

| we thought | but |
| --- | --- |
| A desk that serves hears the others. | Its first call for signs of life failed, and the next came 250 ms later. A stop in that time made no list. Retries now begin at 20 ms, and a start waits to be heard. |
| A listed desk that answers will ask to be let in. | One whose disk is full, or takes no writes, never asked, and `proceed` covers only the silent. Such a desk now asks the leader to go on without it. |
| A list is harmless once the whole cell has stopped. | Desks that stop in turn leave one, and the next start then needs both of its desks. The converter drops it, since it applies entries that were never committed. |
| A desk whose sync takes a second should count as absent. | By reading: the list would flap with each slow sync, and each list is a time in which one death stops the cell. |
