# Absence notes: when a majority may start alone

[The list without notes](the-list-without-notes.md) has replaced this design, which was last in 558a14e7.

**The problem** ([426](bugs/bug-426-two-of-three-wait-for-the-third.md)). One desk goes silent, another restarts, and the cell waits for ever. So it does after a power cut from which two of three return.
The guard must fear that the restarted disk is old, and that only the silent desk has the last writes. [Pledges](pledges.md) help only if they were gathered in time.

**The idea.** Raft commits on all the desks. To go on without one, the leader first notes that in the archive. A sound desk with no note against it then has everything.

This entry has the first model, [what building it changed](#what-building-it-changed), and the rules that the servers follow. The first model and its thirteen rules, pledges, and their models `pledge.pml` and `waits.pml` are all in c2cae0f7.

## What had to change

An earlier search had three fixed desks, and a mark that was never lifted. A *mark* is the entry with which a cell says that its archive is down, and that it commits on any majority. These stories break the rules as they stood, or their obvious extension.
Each has one old disk unless it says otherwise, and each is now a planted bug.

| the story | the rule |
| --- | --- |
| A leader commits a promotion and the next write together, by the old members. The new desk has the first alone, and no note against it. | The leader waits for a desk as soon as its promotion is in the log. |
| A leader stops waiting for a desk once it has proposed its removal. That desk never hears of it. | It waits until the removal is committed. |
| A removed desk has no note against it, since nobody waits for it any more. | A desk whose log has its own removal is not complete, committed or not. |
| A desk has a promotion that the next leader drops. Nobody waits for it, and it takes itself for a voter. | A promotion counts only once the desk knows that it is committed. |
| The same four, with a mark for the removal and its lifting for the promotion. | The same. |
| A disk from when the cell had one desk is a majority by itself. | It takes two complete desks at least. |
| Of five, a running desk reports its log, and then acknowledges one more write to the old leader. With the forgotten acknowledgement, that commits. The other three elect without it. | A running desk takes the start's term **before** it answers. |
| Of five, two old disks are both complete. | It takes a majority of complete desks, so five survive two. |
| Two starts claim the same block of terms, since no write is conditional. | A claim counts only if no other is as high. |

The first five rows are one rule, on two sides. A desk is *covered* as of an entry if it is then a voter and the cell is not marked. From its commit index to the end of its log,
a leader waits for whoever is covered as of **any** entry, and a desk is complete only if it is covered as of **every** entry.

We expected a removal to need a lasting note, and a lifting to need two entries. Neither does. We also expected a desk that vouches before it has caught up to lose a write among three. Its own bar prevents that, and it takes five desks and two old disks.

## The model

`model/notesworld_test.go` has Raft with its terms, stale leaders and changes of members. It is in Go, since the desks are interchangeable, and a hash that ignores their order makes five affordable. Each desk starts by itself, as the guard does.
The promise is the guard's: no confirmed write is lost while some disk has it. Every search has one old disk unless it says otherwise. Each election takes one of the entries.

Times are of one core, on a busy machine. Those marked large need `go test ./model -large -timeout 0`.

| search | entries | claims | states | seconds |
| --- | --- | --- | --- | --- |
| three desks | 3 | 1 | 95,130 | 0.4 |
| three, a crash, and claims that come to nothing | 2 | 2 | 214,830 | 1 |
| five desks | 2 | 1 | 506,287 | 6 |
| one and two desks, two changes | 4 | 1 | 28,005 | 0.1 |
| two desks become three, or one | 3 | 1 | 196,343 | 0.7 |
| three become two | 3 | 1 | 406,674 | 3 |
| a mark, and its lifting | 3 | 1 | 329,600 | 2 |
| a lifting, and a second mark | 3 | 1 | 92,954 | 0.3 |
| two old disks, and starts only on a running desk's word | 2 | 2 | 23,531 | 0.1 |
| two old disks and an old archive, for what was witnessed | 2 | 2 | 746,279 | 4 |
| no old disk, two crashes and an old archive | 2 | 2 | 94,814 | 0.4 |
| large: three desks | 4 | 1 | 1,551,963 | 14 |
| large: three, a crash, and claims that come to nothing | 3 | 2 | 8,410,316 | 36 |
| large: five, and a crash | 2 | 2 | 1,786,772 | 14 |
| large: five, and two old disks | 2 | 2 | 1,971,520 | 16 |
| large: one to three, two changes | 4 | 1 | 906,845 | 3 |
| large: three become four, or two | 3 | 1 | 8,306,786 | 115 |
| large: four become five, or three | 2 | 1 | 1,128,847 | 7 |
| large: a desk is replaced, from a set opening | 4 | 1 | 9,232,719 | 95 |
| large: a mark, and its lifting | 4 | 1 | 8,017,778 | 63 |
| large: a change of members, and a lifting | 4 | 1 | 3,452,330 | 14 |
| large: two old disks, for what was witnessed | 3 | 2 | 2,213,566 | 7 |

All 22 planted bugs are caught, four of them from a set opening, since a whole search takes up to half a minute to reach them. Four more searches show that a majority does start and confirm: of three, of five, after a lifting and after a growth.
With the log's model, the searches of `make test` take about 25 s on three cores.

We also drew 200,000 longer stories, of five desks with every kind of step, and none lost a write. That proves little: 20,000 of them caught only three planted bugs of ten. So they were dropped.

**Left out:** timing, pledges, empty and damaged disks, which have no log to count, and moving the notes to another archive. A survey is one step. Nothing shows that every wait ends.

## What the old rules kept, and these can lose

The guard and pledges lose a confirmed write only when **every** disk that had it has gone back. They wait in all other cases. Notes can also lose one that a desk out of reach still has, in two cases (`TestWhatNotesCanLose`).

1. **As many disks go back as it takes to start:** two of three, or three of five. If the members have changed since the copies were made, count by the smaller cell; that is reasoned, and not searched. A power cut does this to disks that lie about syncing.
2. **A disk goes back, and so does the archive with the notes.** Either alone loses nothing.

**The bound.** A start refuses a best log that lacks the log's head or a relay's watermark. So neither case loses what those showed when the disks went back. While an archive works and keeps its head, at most the last 2 s are lost, and nothing that passed a barrier.
If the head went back too, the bound is the last packet that reached an answering relay. With neither, there is none. The desk that still has the writes then has another history, which etcd cannot take back, so it must be refused and kept.

Notes also stop where the old rules served: when a desk and the archive fail together, since neither a note nor a mark can then be made.

**Pledges.** In an unmarked cell notes replace all of them: after a long absence, before a stop, and when a machine refuses connections. A complete desk that is running is the witness, and need ask nobody.
They would still help a marked cell, and so a service with no archive, which is marked for good. Without them, a desk that restarts there waits for all the others, unless a majority is still running. That costs time and no write.

## What building it changed

The model was changed first, and the table of searches above is that of the first model.

| first design | why not | now |
| --- | --- | --- |
| Every voter is covered, unless the cell is marked. | A lone leader commits with no message from anyone, so no gate can hold back the first promotion. Each new term also needed a new note for a desk that was long dead, and so an archive. | The log lists the desks that are *in sync*. A mark is the empty list, and a desk that was noted is dropped from it. |
| A note names a term, and a desk is taken back by a new term. | An election for each relapse of a slow desk, and notes to prune. | Each list names a *book* of notes. A note is for good, and a desk is taken back by a new book. Nothing is ever deleted, so no listing can race with a deletion. |
| Notes live in one archive. | A desk and that archive, lost together, stop a cell that used to serve. A newsroom has two. | A note goes to any of the book's archives, and a start claims in all and reads all. The leader opens a new book when an archive fails or returns. The model has one archive; each note still meets each claim in the archive that took it. |
| A note holds unless a claim is higher. | A term from another book's claim could outrank this book's. | The highest claim must be the leader's own block, and a block has a random part. |
| A start compares the relays' watermarks first. | A node reaches the relays only once its spool is open. | The log's head is compared first, and the watermarks before it serves. So two disks that went back by under two seconds may start, and are then refused. |

Three planted bugs are no longer bugs, and went: a note that serves the next term, and two about promotions. "An entry of the noted term will do" has no meaning now. Two are new, and caught: a note that serves the next book, and a desk that is judged by another's book.

**Wrong guesses.** The log's reader took any term above 2^32 for damage, so the first cell that had jumped could not restart. The converter's weighing of terms would have overflowed too.
A leader that was being stopped took its cancelled probe for an outage of the archives, and proposed the empty list, which left it incomplete. The seeded test found the first and the last.
A leader that is cut off must not note the others, or they could not start without it. So a desk is late only by what a majority has, and [only while a majority still answers](cutting-the-cell.md).

## The rules for a server

**The leader** (`gate.go`, `leader.go`)

1. Tell Raft of a follower's progress only as far as every awaited desk has got. A desk is awaited if any list from the last applied entry to the end of the log has it, it is not removed, and this term has not noted it in that list's book.
2. To note a desk, put the note, and **then** list the claims. The note holds if the highest claim is this term's block. Raft's majority is still needed.
3. If it is not, make a claim, and stand for election in that block. Otherwise a start that came to nothing would prevent every note.
4. A list is a plain entry under rule 1. Drop a desk once it is noted. Open a new book to take one back, or when the archives that work are not the book's.

**A start** (`insync.go`, `majority.go`)

5. If all the desks answer, start as before.
6. Otherwise a sound majority must answer, with no leader. Put a claim above every other in the best log's book, and list again. Go on only if no other is as high.
7. **Then** survey. Each running desk saves the block's first term before it answers. A desk is *complete* if every list from its commit index on has it and names that book, its log has no removal of it, and the book has no note against it.
8. Either one is complete and has run since it caught up, or a majority, and at least two, are complete. In the second case wait 3 s for the rest, and the best log must have the head of each of the book's archives.
9. Start in the block's first term or later, with the best log as the bar.

**An operator's `proceed`** excuses a desk with no note, and starts a majority with no claim. That is plain Raft, and is safe while no disk has gone back.

## What it gave, and what it costs

Real processes on four threads of a busy machine, one run each. The seed is 9001 or 9002. Waits are in seconds, and "before" is from earlier runs of 5bf3af76.

| scenario | before | p99 | slowest | its limits |
| --- | --- | --- | --- | --- |
| `silent-desk-then-crash` | never | 4.8 | 7.9 | met |
| `two-of-three-return`, with 120 s of outage | never | 126 | 128 | met |
| `two-old-disks` | slowest 91 | 38 | 41 | met |
| `wipe-and-crash` | slowest 89 | 5.6 | 7.6 | met |
| `second-desk-blinks` | | 5.1 | 6.7 | met |
| `rolling-restart` | | 2.1 | 4.5 | met |
| `sick-leader`, at 0.04 | | 2.0 | 3.9 | met |
| `worst-minute`, at 0.04 and a short warm-up | | 1.9 | 2.9 | met |
| `blackout`, likewise | 8.2 at full size | 7.1 | 8.8 | met |

A first run of `two-of-three-return` missed, at 164. It shared its threads with another run and with tests, and its sources fell 18 s behind. Its desks served 5 s after their return.

**`two-old-disks` owes nothing to notes.** The sound desk used to listen for callers for 30 s of its own, after the others had. Each node passes on who has called it, so the longest listener now counts for all.

**A lost desk** pauses writes for 0.38 s, or 0.43 s if it led, in virtual time with an archive 20 ms away.

**Distant desks** pay for the farthest follower. With round trips of 30, 60 and 80 ms, the desk's wait went from 0.16 to 0.20 s at the median, and from 0.48 to 0.51 s at p99. So `three-sites` will probably miss its aim of 0.4 s at full size, which it barely met.
That is one pair of runs, side by side at 0.04, with 901 replies each. They had nine relays in a layer, so the scenario's fault took a whole layer, and their other figures say nothing.

**The archives** get a put, a listing and a get from each follower every 5 s. Each desk's return leaves an empty object in each, and so does its absence. They are never deleted.

**The servers grew** by about 850 lines, after pledges' 600 had gone.

## Tests

- `TestPairsAndTriplesOfFaults` loses a minority for good, and strikes the rest once or twice. Five of its first eight seeds failed with pledges. Seeds 1 to 100 and 200 to 279 pass.
- `TestNoStormWithOneOldDiskLosesAWrite` keeps no log, so only notes protect it. Seeds 1 to 60 and 100 to 199 pass. With the notes and the list ignored at a start, 4 of 30 fail.
  With the gate left open none of 30 did, since the note still follows within half a second. `TestNothingCommitsWithoutAListedNodeUntilThatIsNoted` is for that.

**Not done.** A cold start waits for an archive only if its disks are copied or long idle, so [K14](../docs/known-issues.md) is narrower and still open. To wait always would stop a cell that returns from a power cut before its archives do.
Its other witness, the signed view, reaches a node only after its spool is open. Bug 1844 was not run again. The larger searches of the model were not run again after it changed.
