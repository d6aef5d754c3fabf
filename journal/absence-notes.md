# Absence notes: when a majority may start alone

**The problem** ([426](bugs/bug-426-two-of-three-wait-for-the-third.md)). One desk goes silent, another restarts, and the cell waits for ever. So it does after a power cut from which two of three return.
The guard must fear that the restarted disk is old, and that only the silent desk has the last writes. [Pledges](pledges.md) help only if they were gathered in time.

**The idea.** Raft commits on all the desks. To go on without one, the leader first notes that in the archive. A sound desk with no note against it then has everything.

This entry has the model and the rules. No server follows them yet.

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

## The rules for a server

**The leader**

1. Tell Raft of a follower's progress only as far as every awaited desk has got. A desk is awaited if it is covered as of any entry from the commit index to the end of the log, and has no note in this term.
2. To note a desk, put "term T goes on without this member's ID", and **then** list the claims. The note holds only if no claim is above T's block. It serves that term alone. Raft's majority is still needed.
3. Take a desk back by beginning a new term once it has caught up. Admit a restarted one as today, by a new term and a commit without it.
4. A leader that meets a later claim makes a claim of its own, by 7, and stands for election in that block. Otherwise a start that came to nothing would prevent every note.
5. A mark, its lifting and a change of members are plain entries under rule 1.

**A start**

6. If all the desks answer, start as today, but for 10 and 11.
7. Otherwise, once a majority answers and has no leader, list the claims, put one that is above them and above this desk's term, with a random suffix, and list again. Go on only if no other is as high. The claim is void once this process ends. Terms of a block are more than any cell could use.
8. **Then** read the notes, and survey. Each running desk saves the block's first term before it answers. A desk is *complete* if its log ends in a later term than any note against it, and it is covered as of every entry from its commit index to that end.
9. Count by the voters at the best log's commit index. A majority must have answered. Either a majority, and at least two, are complete, or else one is complete, running, and behind no bar or floor.
10. The best log must have the head of each archive that answers, and every watermark. Look in the log, and not only in what is applied: after a power cut a sound disk may not know what was committed. If it lacks one, wait.
11. Start in the block's first term or later, with the best log as the bar.

**The archive**

12. Notes and claims are in one archive, which the spool names by a random ID that is stored there. A start that does not find the ID has no notes, and waits for all. To change archives, mark the cell, and lift the mark with the new ID. This rule is not modelled.
13. Delete a note only once a later one against the same member is stored, and never the highest claim.
