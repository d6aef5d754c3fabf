# Waits of a cell that cannot end

[Absence notes](absence-notes.md) have replaced pledges. The code and the models that this entry names are in c2cae0f7.

**The problem.** The outside tests stopped a cell in six ways, each with two or three ordinary faults (1115 to 1119, and 1247). The waits that never ended all guard confirmed writes, so none can be dropped on a guess.
`model/pledge.pml` asks only whether a write can be lost, and a cell that waits for ever loses none.

`model/waits.pml` asks both questions of one set of steps. Its rules are the code's, unless it is given others.

## The model

It has the cold start, admission, pledges, promotions and removals, and acknowledgements that are under way.

- **Safety.** Steps come in any order, with any nodes in reach, any node taken for absent, and disks put back. Nobody may be elected who lacks a confirmed entry that some disk still has. So safety rests on no timer, and on no meaning of *present*.
- **Progress.** Events come one at a time: a restart, a death, a hung or slow disk, a link broken one way or both, a node that is deaf (nobody can call it), mute (it can call nobody) or cut off, a repair, or a change of members.
  The nodes then take turns for eight rounds, and any node may begin a round. A minute passes half way. After a restart, the next event need not wait for it.

"A sound, connected majority always serves" cannot hold, since a silent node may have the only copy of a write ([pledges.md](pledges.md)).
So such a majority must serve **if its nodes all served before the last event, or if every member answers them all.** The model tells a *stopped cell* from a node that is *kept out* of one that still commits.

To run a row, give each of its names to spin with `-D`. The last command prints the story of a failure.

    spin -DEVENTS=2 -DKINDS=RESTART+HANG -a waits.pml
    gcc -O2 -DSAFETY -DNOREDUCE -o pan pan.c && ./pan -m100000
    ./pan -r -S

## What it finds under the earlier rules, `RULES=0`

| bug | search | story |
| --- | --- | --- |
| 1115 | `EVENTS=2 KINDS=RESTART+LINK` | Two are parted, and the third restarts. Stopped. Likewise with `MUTE`, or with `ONE_WAY`, which nobody had tried. |
| 1116 | `EVENTS=2 KINDS=RESTART+HANG`, or `SLOW` | A disk hangs, and another node restarts. Stopped. |
| 1117 | `EVENTS=3 KINDS=DIE+CHANGE+REPAIR N=4 SHRINK` | One dies, a witness is removed, and the first returns. Kept out. |
| 1118 | `EVENTS=3 KINDS=RESTART+DIE` | One dies, and the others restart in turn. Stopped. With two events there is no stall, as the manual says. |
| 1119 | `EVENTS=2 KINDS=RESTART+DIE JOIN` | The learner dies, and a voter restarts. Stopped. |
| 1247 | `EVENTS=2 KINDS=RESTART+DEAF` | One is deaf, and another restarts. Kept out, or stopped. |
| new | `EVENTS=3 KINDS=DIE+LINK+RESTART N=5` | One dies, two are parted, and a fourth restarts. The lead passes to a node that reaches no majority, so the admission fails. Kept out. |

### It also loses a write, with four or five nodes

Pledges are gathered in one round, and nothing shows that they were ever all held at once.

- **`N=5`.** W asks B and C to shun D and E. B pledges, writes and answers. B restarts, and C, D and E admit it, with no pledge. C now pledges and writes, and W's testimony is complete.
  B, D and E commit without W. B's disk goes back, and B starts on W's word.
- **`N=4 SHRINK`.** W's removal is acknowledged by the others while it asks. The last pledge's write then commits without W, whose log never has the removal, so its testimony stays good.

The gathering must span the restart or the removal, and `pledgePatience` gives it three seconds. Each story also takes broken links and an old disk. **Neither has been shown on real code.** No search of three nodes loses a write.

## The rules

The default, `RULES=CODE`, has all eight. `RULES=CODE-ONE_MINUTE` leaves one out, and each was left out in turn.

| rule | in the code | without it |
| --- | --- | --- |
| `NO_WAIT_FOR_ELECTION` | **Delete** `voting >= majority` from `awaitColdStart`. The full check follows anyway, so it needs no timeout. | 1115, and 1116 with a slow disk |
| `NONE_NEED_BE_ABSENT` | **Delete** `len(absent) > 0` from `bareMajority`. Of two voters each has every write, and so is a witness. `vouchedFor` already excuses learners. | 1119 |
| `WITNESS_SHUNS` | **Delete** `knocked`, and the ending of a testimony in `filter`. The witness shuns the absent for as long as it has its testimony. Only presence ends a pledge. | 1247 |
| `NO_HEIR` | **Delete** `resign` from `admitVoter`. The leader wins a new term itself. | A leader that cannot call its heir admits nobody. |
| `SICK_IS_ABSENT` | *Present* means that calls pass both ways, and that the node's disk works. `roll`, `pledge` and `dueForRelease` share that one test. | 1116 |
| `ONE_MINUTE` | A node that has shunned the absent since its start asks for pledges at once. | 1118 |
| `REMOVAL_RELEASES` | A pledge ends once its giver has applied the witness's removal. | 1117 |
| `TWO_ROUNDS` | All pledge first. Then each writes, and answers only if it has held that pledge since, and has the witness's voters. | both lost writes |

These counts are of the rules as first written. "On the real code" has what then changed, and the searches that were made again.

| progress | must hold | states |
| --- | --- | --- |
| `EVENTS=2` | nobody is kept out | 18,923 |
| the same with `JOIN`; `N=4 REPLACE`; `N=5 SHRINK` | nobody is kept out | 16,143; 57,638; 185,729 |
| `EVENTS=4 ONLY_THE_CELL`; with `JOIN` | the cell serves | 1,951,329; 1,025,721 |
| `EVENTS=3 N=5 KINDS=DIE+LINK+RESTART` | nobody is kept out | 128,815 |
| `EVENTS=5 N=5 SHRINK KINDS=DIE+REPAIR+CHANGE+RESTART` | nobody is kept out | 376,607 |
| `EVENTS=3 N=5 SHRINK ONLY_THE_CELL` | the cell serves | **unfinished:** no stall in 3.6 million |

| safety; by default one write, one gathering and one old disk | states |
| --- | --- |
| `ASKS=3 FAULTS=2 WRITES=2` | 1,092,549 |
| `JOIN ASKS=2 FAULTS=2` | 403,751 |
| `N=4 SHRINK` | 1,155,612 |
| `N=4 REPLACE` | 4,938,180 |
| `N=4 ASKS=2 FAULTS=2` | 1,591,375 |
| `N=5 FAULTS=2` | 304,365 |
| `N=5 ASKS=2` | **unfinished:** no loss in 4.0 million |

Five nodes were not searched for safety while their members change.

### What they cost

A deaf or mute node is treated as one that is cut off: after a minute the others shun it. If one of them then dies for good, the cell waits, where raft sometimes used to go on over the one-way links.
The same holds for a node whose disk recovers only after a witness has died. A gathering takes one more call, and needs a new method.

## Rules that failed

| rule | search | result |
| --- | --- | --- |
| Do not wait for learners. | `JOIN FAULTS=2 TRY_LEARNERS_NOT_AWAITED` | **Loses a write.** An old disk does not know of the promotion. |
| A pledge ends when its witness does not answer. | `TRY_SILENCE_RELEASES` | **Loses a write.** |
| A running majority excuses the silent. | `N=5 ASKS=0 TRY_RUNNING_MAJORITY_VOUCHES` | **Loses a write.** A leader that is out of sight still counts an acknowledgement that the disk has forgotten. |
| One write by the witness replaces the givers' writes. | `ASKS=2 FAULTS=2 TRY_ONLY_THE_WITNESS_WRITES` | **Loses a write.** A giver restarts on another witness's word, and so sheds its pledge. This was the first guess at `TWO_ROUNDS`. |
| A witness goes on after hearing the absent, and shuns nobody. | `TRY_WITNESS_IGNORES_THE_ABSENT`, with `RULES=0` | **Loses a write.** |
| *Present* means "has lately acknowledged a write". | `EVENTS=2 TRY_PRESENT_IF_ACKNOWLEDGING` | 1247 stays, since a deaf node acknowledges. This was the plan before the model. A shunned node's acknowledgements are dropped, too. |
| A follower may admit, in place of `WITNESS_SHUNS`. | `EVENTS=3 ONLY_THE_CELL`, and `-WITNESS_SHUNS+FOLLOWER_ADMITS` after `RULES=CODE` | It avoids the cost above. But a deaf node, a broken link and a restart stop the cell. |
| Keep the heir, and only drop the call to it. | `EVENTS=3 N=5 KINDS=DIE+LINK+RESTART TRY_HEIR_NOT_CALLED`, without `NO_HEIR` | The heir may reach no majority. |

*Present* first meant "is heard, and its disk works". That needed a ninth rule, against pledges to a deaf witness, and a mute node could still stop the cell. Asking for calls both ways ended both.

## What is left

- One of three dies, a second turns mute, and the first returns. It is kept out while the mute node leads, which cannot call its witness. With `EITHER_END_RELEASES`, no four events keep anyone out (1,794,203 states).
  The code does without it: a release could overtake a new pledge, and the model has no such race.
- Of four voters, two pairs are parted, and one node restarts. The cell stops, since that node cannot see every log. Passing reports through a third node might end this, and was not tried.

## What the model leaves out

- **Terms,** and a leader's memory of how far each follower has got. Those are why `admitVoter` begins a new term. A new term resets both whoever wins it, but that is an argument: the old-disk tests must carry `NO_HEIR`.
  `NO_WAIT_FOR_ELECTION` lets a cold start meet an election more often, and rests there on `bar.Term`.
- **How a sick disk is noticed, and its recovery.** A shunned node may be sent nothing to sync, so `SyncTime` would stand still. It must try its disk itself.
- A survey, an admission and a release are one step each, and every holder of an entry learns at once that it is confirmed. `pledge.pml` splits the release. `guard.pml` has late commits, empty disks and new IDs.
- For progress: faults at the same moment, a second fault within a minute of a lasting one, and clean stops. The turns are fair, and are not every order.

**A wrong guess.** Raft was first taken to pass both ways if either node can call the other. The model then found no stopped cell with a mute node, though real programs stop, with no leader.
The likely cause is that etcd goes on writing to a stream that the firewall has killed; that was not confirmed. Every search for progress now covers both behaviours.

## On the real code

`internal/service/store/replica/waits_test.go` has a test of each stall, and each fails on 34c37f7a. Writing the rules out changed four of them, and the model with them.

| as first written | what was wrong | now |
| --- | --- | --- |
| A sick disk is always absent. | With one node dead and a second slow, the slow one could not have been restarted, which it could before. | `roll` counts on sick disks if there is no majority without them. They still end no pledge. |
| The witness's own pledge is apart from its testimony. | It outlived what it guards, and needed a rule to end it. | They are one thing. |
| Whoever shuns the absent asks at once. | Two nodes that are releasing each other would pledge again, and a pledge from a gathering that failed would spread. | Only a pledge that was taken up at the start counts. |
| A testimony is void while the voters differ. | A node is added and removed, and the voters are the same again. Meanwhile a giver may have been admitted with no pledge. | Any change of members ends it, and so does being sent the spool. |

All four were found by reading. So was this: a leader whose disk hangs may go on reporting that it leads, and would be asked for admission for ever. Once it has heard of a later term, it counts as silent.
To take it for a follower would not do, since its report may lack entries that it has sent.

- **Presence.** A sign of life now names the voters that its sender does not hear, and says whether its disk is sick. The old list of the missed would not do, since a node that hears nobody misses nobody.
  A disk is sick once no trial sync has taken under a second for three. Half a second was the first choice, but a node that slow may still vote, and to shun it has the cost above.
- **A sick witness** gets a pledge only as the giver's last resort ([1671](bugs/bug-1671-a-pledge-to-a-sick-desk.md)). The model lacks this refusal.
- **A new term.** etcd has no call for it. The leader gives raft the message that it would send to an heir, with a later term, and so steps down and stands at once. It admits nobody unless a write of a later term has then been applied.
  That brought a bug, which `TestANodeThatWasAwayIsSentTheLogIfThatIsLessThanTheSpool` met once. The call for votes can overtake the old term's last entries. A follower answers those with a bare term, which raft took for an empty log, so it began to send the whole spool.
  Such an answer is now dropped unless its term is news (`TestALeaderThatStoodAgainDoesNotTakeALateAnswerForAnEmptyLog`).
- **Two releases.** An earlier node is present if it is heard, and is asked its one question in both rounds. The witness then writes too, to learn of its own removal. No level of the spool is needed.
  Until all are upgraded, the earlier nodes keep their stalls, and an earlier witness keeps 1305. Three mixed nodes lose no write in the model; four and five were not searched.
- **Cost.** One small sync a second on each node of a cell, and one more call in a gathering. Neither was measured.

| search, with the code's rules | result | states |
| --- | --- | --- |
| `ASKS=3 FAULTS=2 WRITES=2`; `JOIN ASKS=2 FAULTS=2` | no loss | 423,699; 186,122 |
| `N=4 SHRINK`; `N=4 ASKS=2 FAULTS=2`; `N=5 FAULTS=2` | no loss | 631,584; 916,393; 254,139 |
| `N=4 SHRINK` and `N=5`, with `RULES=CODE-TWO_ROUNDS` | each loses a write | |
| `ASKS=2 FAULTS=2`, with `EARLIER=1`; `EARLIER=6` | no loss | 29,625; 28,453 |
| `EVENTS=2`; with `JOIN`; `N=4 REPLACE`; `N=5 SHRINK` | nobody is kept out | 19,523; 16,097; 58,106; 185,729 |
| `EVENTS=3 N=5 KINDS=DIE+LINK+RESTART` | nobody is kept out | 121,255 |
| `EVENTS=4 ONLY_THE_CELL` | the cell serves | 2,432,469 |
| `EVENTS=3` | the first story under "What is left" | |

That story kept nobody out in four runs on real processes. There a mute node gives up the lead.

### Random stories

    go test ./internal/service/store -run LastingFaults -stories 40 -parallel 4 -timeout 1h

Each seed starts three or five processes under load, and draws two or three events: a death, a link that fails one way or both, a deaf or mute node, a hung or slow disk, a removal, or a restart, which may be from an old disk.
A majority is spared all but the restarts, and must serve after each event. At the end all is mended, and all must serve. No count may be given twice.
It waits between events, since a second fault within the minute may rightly stop a cell. So a story takes most of a minute, and none is in `make test`.

Seeds 1 to 82 pass. Three at first failed by the test's own fault: it took a removed node's stopping for a crash.
Seeds 101 to 110 ran with `-earlier`, each node on 34c37f7a until its restart. None lost a write. One stopped, with 1116 on its two earlier nodes.
