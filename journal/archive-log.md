# A log in the archive, and its fence

**The problem.** A restore goes back to the last backup, and memos, tenancies and salvage each rebuild a little of what came after. Restores come up in 179 of 727 bugs.
One rule should replace them: **a recovered cell holds a state that the cell really had, with every act that was confirmed as archived.**

This entry has the design, its model, and [what was built on it](#the-server). The rules are `internal/service/store/archivelog`, with no clock or I/O, and `archiver` calls them.

## What the first design got wrong

It had segments that end at any revision, each with the hash of the one before, and a writer that lists only the claims.

| the story | the change |
| --- | --- |
| **A revision names no history.** A disk goes back, and commits past the archive's head before it looks. Its next segment hangs on that head, with the right hash. The replay is half of one history and half of another. | The cut is itself a commit, a *beat*, with its leader's random *run*. The spool records its runs, so it can prove that it has the head. |
| **Two leaders overlap.** One's snapshot lands inside the other's segment. If links must meet exactly, as hashes make them, nothing follows the newest snapshot, and pruning takes the chain that did lead to the head. | A segment may begin before the beat that has been reached. Changes set or delete keys outright, so repeating one is harmless. |
| **A copy of the disks needs no claim.** A clone, a disk put back and a second founding all have the live cell's era. Both sides confirm. | After each put the writer lists all beyond its last confirmed beat, and stops at a beat that it lacks. Names sort so that this one listing shows later claims too. |
| **A restore that claims first has changed something** by the time that it finds a torn segment: it has stopped the cell. | It reads all, claims, and then reads the rest. |
| **A thief can write the head** with a revoked key and a high number. | Newer keys outrank higher beats, and only the root signs claims. |
| **A sweep by a replaced cluster** takes its successor's documents for orphans, even behind a barrier. | It lists first, and its barrier is a beat committed after that. |

So there is no hash of the object before. Each part is authenticated with its name, and has the spool's record of runs, which names every beat back to the snapshot. A hash would add nothing against someone without the key,
and someone with it can write a snapshot. The first three stories and the last two are planted bugs. The fourth is `TestARefusalChangesNothing`.

Three faults of the code itself were found on the way.

- Two snapshots of one beat, made at different times for two archives, had parts that passed for each other's. Each try now draws a number for its names.
- An earlier era's damaged object held up a new writer until it had as many beats. We had seen that the comparison could match an empty base, and called it harmless. Seed 418 showed otherwise.
- A name with beat 0 made the plan panic. The fuzzer found it in 3 s.

## The model

The model is in Go, and not for spin, so that it calls the real rules and there is one statement of them. `model/logworld_test.go` has the world: each put, get, listing, delete and commit is a step, and any may be put off for ever.
`model/logjudge_test.go` asks in every state what a recovery would give, from each archive and from both.

| promise | how it is checked |
| --- | --- |
| Every replay equals the live state at its beat. | In every state, and with real bytes by `TestEveryReplayEqualsTheLiveSpool`. |
| If every disk is lost, nothing confirmed is, and no document that the recovered spool needs. | In every state. That a beat is confirmed within 2 s is a matter of timing, and is not modelled. Nor is telling the two ends. |
| Either archive can be emptied, damaged or put back. | The other then recovers all. A survey that finds less than its writer confirmed raises the alarm. Each long story ends with both archives mended. |
| Only one history is confirmed, and a rehearsal only reads. | At every confirmation and every put. |
| A torn, missing or forked log is refused, and a sound one never is. | In every state. Forgeries, stale copies and what a refusal leaves are table tests of the package. |
| What is deleted leaves the archive. | Each long story ends with nothing older than the last snapshot. |

Times are of one core, on a busy machine. Those marked large need `go test ./model -large -timeout 0`.

| search | archives | beats | leaders | and | states | seconds |
| --- | --- | --- | --- | --- | --- | --- |
| overlapping | 1 | 3 | 2 | | 9,507 | 0.4 |
| pruning | 1 | 3 | 1 | a second snapshot, a break, a late put | 34,084 | 0.9 |
| restoring | 1 | 3 | 2 | a restore | 227,583 | 8 |
| two restores | 1 | 2 | 2 | two restores | 218,126 | 8 |
| successors | 1 | 3 | 3 | two restores of a cell that is gone | 230,502 | 5 |
| rehearsing | 1 | 2 | 2 | a rehearsal | 3,969 | 0.2 |
| copied spool | 1 | 3 | 2 | a copy | 61,966 | 2 |
| one archive | 1 | 2 | 1 | a second snapshot, a fault | 23,005 | 0.6 |
| two archives | 2 | 2 | 1 | a fault | 130,672 | 5 |
| theft | 1 | 2 | 2 | a revocation | 2,544 | 0.1 |
| sweeping | 1 | 3 | 2 | a sweep | 30,427 | 1 |
| 700 drawn stories | 2 | 12 | 4 | two restores, and most of the rest | 64,932 | 6 |
| large: three leaders | 1 | 4 | 3 | | 10,444,085 | 311 |
| large: pruning | 1 | 3 | 2 | a second snapshot, a break, a late put | 2,961,701 | 68 |
| large: restore and prune | 1 | 3 | 2 | a restore, a second snapshot | 17,011,205 | 405 |
| large: two restores | 1 | 3 | 2 | two restores | 10,244,803 | 191 |
| large: restoring from two | 2 | 2 | 2 | a restore, from either or both | 20,384,902 | 671 |
| large: copied spool | 1 | 3 | 2 | a copy, a second snapshot | 1,949,132 | 54 |
| large: sweeping | 1 | 3 | 2 | a sweep, a restore | 740,960 | 15 |
| large: two faults | 2 | 2 | 1 | two faults of one archive | 1,850,314 | 38 |
| large: 45,000 drawn stories | 2 | 12 | 4 | as above | 4,067,310 | 234 |

Two restores of a running cell, with three leaders, did not end in 20 minutes, and had broken nothing. That case is covered only by the drawn stories, and so is a restore beside an archive's fault.

There are 26 planted bugs, and each is caught. Five are the caller's. The other 21 replace an expression in the real source, by the compiler's overlay, so the package has no switch for them.

**Left out.** Raft and the guard are trusted. A listing is one step, though a real one comes in pages. That is why names must be listed in order: whatever is pruned under a listing has a successor that sorts later.
A running machine that is cloned with its memory would repeat a run, and is not modelled. Nor is adding or dropping an archive, or a restore from a surviving disk.

## Limits

- **No chain shows that its own end is missing.** With one archive, or with both put back, a recovery gives an earlier true state. Only `Recovery.Stale` tells.
- **The fence needs an archive that both sides use, and that keeps the claim.** If a cell drops an archive and someone restores from that one alone, both confirm.
- **A rival's stray beat stops the live cell too,** once a survey sees it, and stops a recovery. An operator must move one branch away. To choose by rule could choose the branch that had not confirmed.
- **A faulty archive can make a recovery from both refuse,** where the sound one alone succeeds.
- **After a break, nothing is confirmed until a snapshot is stored.** For that long, more than 2 s is at stake.
- **A new leader does not know what the last one confirmed.** It mends an archive that was put back, and may raise no alarm.

## The server

| choice | what lost, and why |
| --- | --- |
| **The log is encrypted to the service's address,** in its X25519 form, as age does with an SSH key. The root signs claims under a label of their own. | A key of its own in the nodes' file. Every upgraded service would have had to fetch its root before a desk could start. The price is one key that both signs and decrypts. |
| **A snapshot pages through the spool as it is now,** and fetches a key's earlier value when that changes. | Pinning the database, or holding compaction off. With either, a slow archive makes the spool grow until it is full. |
| **The leader keeps the latest change to each key,** up to 64 MiB, from a watch. Followers keep nothing. | A buffer of every change, on every node. etcd's own history already has the seconds that a new leader needs. |
| **The listing after a put reaches back to the last confirmation.** | Leaving that to the survey. An emptied archive would have confirmed segments with no snapshot under them, for up to a minute. |
| **Lag is counted in beats.** | Seconds. A lone desk that woke from a pause would have taken its archives for down, and confirmed writes after a restore had replaced it. |
| **A refusal is committed to the spool.** | Asking again at each start, when the archives may be down. |
| **A recovery streams into the ordinary restore,** which installs nothing until the stream ends. The claim comes just before that end. | A scratch file of the whole log, which is 6 GB. |
| **A lone node beats early only if every archive is on its machine.** | Early beats for all. Each would show a provider that someone had just written. So a lone desk on a remote bucket takes about a second for each step. |
| **`salvage` gives a state that the cell had, or nothing.** It still reads past damage to etcd's log and settings, which hold no record. | Deleting it. A sound disk is the only copy of what was written while the archives were down. |

### What it costs

On four cores, with spools in memory-backed files and archives in memory. So there is no TLS, network or disk in these figures.

| | | how |
| --- | --- | --- |
| p99 of a commit, in a cell of three with 2 GiB and 2.1 MB/s | 63.4 ms with no log, 62.8 with two archives, and 63.7 while both take a snapshot | `BenchmarkAFullCellsCommits`, 90 s each, once |
| cores, of all three nodes | 0.57, 0.53 and 0.89 | The same. The segments' cost is within the noise. Two snapshots take about 30 s of a core, which is 0.03 of one over their 20 minutes. |
| recovery just before a snapshot: 6.1 GB, at 50 ms a request | 41 s, and serving at 55 s | `BenchmarkAFullCellsRecovery`, once, of a lone node, onto a real disk. Peers must then be sent the spool. Into memory it took 24 s, but served only at 64 while the new era's snapshot went a part at a time. |
| a lone node's write, with archives that answer at once | no wait if they are local, and 0.65 s on average if one is not | 20 writes in virtual time |
| a quiet day, for each archive | 86,500 puts, 87,900 listings, 104,300 gets and 86,500 deletes; 2.84 GB put | an hour of virtual time, times 24 |
| a full day, for each archive | 300 GB of segments, and 150 of snapshots in 37,000 parts | 3.5 MB/s was measured. The rest is computed, and each part is also got and deleted. |
| an idle test's processor time, with two folders | 63 s became 66 for a lone node, and 101 became 105 for three | 25 minutes of virtual time. We had expected to need a switch for idle beats, and did not. |

### What its tests found

`TestTheLogKeepsItsPromisesUnderDrawnFaults` runs real stores whose writers' every state follows from their counts. It draws ten faults, and then loses every disk or replaces the running cell. `WICK_LOG_SEEDS` asks for more than two.

Ten bugs were planted in the server by hand: a snapshot with later values, or without replaced ones; segments without deletions; a barrier that takes an earlier beat; a lone node that does not wait; a writer that sees no claim;
a listing that does not reach back; damage that is ignored; no check at the start; and a recovery that is never stale. The tests first missed the seventh and the ninth, and were made stricter. The sixth needs more than two seeds, or package `intake`'s test.

- **A recovery's stream could end early.** A key that came again just after a flush wrote an empty frame, which is how a backup ends. The restore would have installed part of a spool. It showed in one run of four seeds, and `TestADraftThatRepeatsAKeyDoesNotEndEarly` now holds it.
- **etcd spins while a starting node takes in a spool,** with no pause between its tries at announcing itself. In virtual time that stopped the clock, in 8 of 88 runs of one of the converter's tests. With a pause it was none of 80.

**Left as it was.** Package `intake` still reads the half-moved sessions that an earlier salvage could leave (`reunite`, `restoreForCall`), since no step of the converter puts those right.

## The rules for a server

**Keys**

1. The `Secret` is the root key, and its claims name their cell. Nodes have the address, and derive a writer's key for the cell from each shared secret. Each cell has a folder of its own in each archive.
2. An archive stores an object whole or not at all, and lists in order all that was stored before the listing began. Probe that. A folder is not read in order, so read it until two readings agree.

**Writing**

3. A node that becomes leader draws a run, and makes a `Writer` for each archive. Neither is ever saved.
4. Each second it commits `History.Next`, on condition that the spool still has the record that it read. The first beat comes before the first survey. The record is not among the logged changes. If the commit is in doubt, try the same record again. If the spool has another run's, begin again from 3.
5. `Survey` each archive at first, and then at least once a minute. On `ErrUnclaimed`, put the claim's name, which the spool keeps. Get and `Verify` every part in turn, and pass failures to `Damaged`.
6. Store what `Segment` and `Snapshot` give out, each in its own lane. A segment has every change after beat `From`, up to its own beat, in order. It may begin where one ends that is stored, and not yet confirmed. A snapshot is the spool at exactly its beat. Turn a deletion by prefix into single keys.
7. Keep the changes since a snapshot's beat until it is stored, or a slow snapshot is followed by another for ever. A new leader takes the last seconds' from etcd's history, so that it needs no snapshot.
8. Put the last part only after all the others have succeeded. (The model puts those in order, and a server several at a time.) **Then** list from `Tail`, and call `Stored`.
9. On `ErrSuperseded`, stop serving for good. On `ErrBehind`, drop the run, list, and then read the record through a majority. If `History.Check` still fails, refuse the disks. Make that same check before a spool first serves.
10. Health fails on any `Trouble`, on forged names, and [unless every archive is known to have a beat of the last 2 s](the-logs-lag.md). Count each trouble, since the next beat may mend it.

**Waiting and removing**

11. A barrier waits until `Archived`, over every archive, reaches a beat that was committed after the barrier began. Receipts, folding and whatever takes access away wait for it.
12. A lone desk's every write waits for it. If the archive is only down, the desk goes on with an alarm, though not with the acts of 11. It never goes on after the errors of 9.
13. To remove documents: list them, see that the spool has no use for them and can gain none, pass a barrier, and delete those that were listed.
14. To prune: read back every part of `Base`, and delete what `Prunable` gives. Never delete a claim.
15. A new archive joins the barrier once it has confirmed, and has every document.

**Recovering**

16. List every archive, call `Next`, do the step, and repeat. Build the spool aside. A part that one archive cannot give is sought in the other. A timeout is no reason to call it unreadable.
17. Let [a lease be outwaited](one-cluster-confirms.md) between the first listings and the second. Leave an archive out only when the operator says so.
18. The restored spool takes `Recovery.History` and the claim's name, and is a new cluster, with no reply blocks. It serves once its first beat is confirmed. A rehearsal gets no writer, and an archive that it can only read.
19. If `Stale`, take the safe side: suspend accounts, and withhold histories.
20. With the first server that writes it, the format of a part takes its row in [upgrades.md](../docs/upgrades.md).
