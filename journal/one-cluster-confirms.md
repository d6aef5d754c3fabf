# A lease, a lone node's own log, and a root that stays at home

[The log](archive-log.md) left holes, which [the second challenge](fault-model.md#the-second-challenge) refused to call limits. This entry has what was built for them.

## Only one cluster confirms (1231, 2108)

Chat does not wait for the log, so a cell that was replaced went on confirming until it heard. Three things end that.

1. **A last segment.** A leader that meets a claim commits its refusal as a beat, and stores all before it. A node reads the refusal before each confirmation, so nothing after that beat is confirmed.
2. **A lease of 3 s** (`archivelog/lease.go`). An archive that took a beat and had no claim renews it. So do most authorities, but only while the cell has beaten without a break since its leader last tried the archives. `restore` sees the log stand still for 4.5 s, or with `--force` its claim stand for that long, before its last reading.
3. **`restore` asks the members** that the snapshot names, and refuses if one answers as the leader.

| what lost | why |
| --- | --- |
| The view renews a lease whenever it is fresh. | A cell that wakes from a pause has a fresh view before it has seen the claim. It is a planted bug. |
| Only an archive can restart a lease that has lapsed. | It needs nothing of the authorities, but a cell that restarts while both archives are down would never chat. |
| The authorities keep the claim. | `restore` could not run while most are down, nor on a machine that the roster lacks. |
| Followers always ask the leader. | Each election would then hold replies up until the new leader had listed an archive. As built, a node asks only after a break of 3 s, or while most authorities are unheard. |
| Count a lease from the beat's commit. | A disk that takes 3 s to commit would never have one. It counts from the put. |

**The price.** With both archives down *and* most authorities unheard, chat now waits (limit 4). A restore takes 1 s longer, or 4.5 s with `--force`.

**The model** is `model/lease_test.go`, in half seconds, with the real rule. It was written before the server. A cell may stand still at any moment, for any time. With the network's word withheld, three such stalls break nothing (591,155 states at most), and nor does one with it.
*A wrong guess:* we expected the first model to show that a cell which stalls again and again can outlive the wait. It did not, since its cell could not stall between seeing a beat and putting it. With that step it does, and the test keeps the story. Such a cell cannot be told from one whose archives are slow.

**On the real programs,** with [the fence's rig](attacking-the-fence.md), once each. Three desks that were replaced with `--force` lost no confirmed reply or message, against 15 before.
Three that were paused lost 9, all from the second before the pause, and none after they woke. Three that were cut off from both archives were found to be running, and the restore was refused.

**What is left.** A cell that reaches neither the archives nor `restore`'s machine, but hears most authorities, holds its lease until the view shows a successor. No message can tell either side of the other (limit 3), and it is the very state in which chat must go on.

## A lone node's own log (K6, 119)

A lone node with no archive keeps its log in `member/archive`, and confirms a write once that has it. `wick cluster salvage` reads it if the spool is damaged or behind.

- **Beside the spool's folder** lost. The parent may not be writable, a spool that is made anew would be refused for good, and restoring a backup would need the root and `--go-back`. Each breaks the manual of 5bf3af76. It would have shown a folder that was put back, though not a disk.
- **Refusing to start with no archive** breaks every such program.
- A busy node's segments would fill the disk in the 20 minutes between snapshots. So a local archive gets one whenever its segments reach twice the spool, and 64 MiB.
- We saw no cost. With holds of 5 ms and a real disk, twice each by turns, the median echo took 169 and 170 ms without it, and 119 and 178 with it. 3 MB took 12.8 and 11.8 s, against 10.7 and 10.5. The machine was busy, and a slow disk was not tried.
- A cell of several gets no log. Its peers mend a bad bit.

## The root stays with the operator (2109)

Each part has its own key, which HPKE exports for its name. `wick key answer` runs the restore, and answers its questions over the same pipes. It opens two hours of one cluster's log at most, signs one claim, and none for a rehearsal.

- **A key for each era, wrapped for the root,** could be handed over as a file. But one rehearsal would open the live log until the next restore.
- **Answering the bare X25519 exchange** needs no change of format, but cannot tell which part is being opened.
- A key derived from the root by a public tweak gives the root away.

## The leader's way to the archives (2125, 2127, 2100)

Passing the lead on took 6 s or more, and missed a leader that could list but not put. Now a request that fails, or is a third of a second overdue, also goes through the other nodes. No lead moves.
While a slow archive has one segment in hand, each later beat is put too, unconfirmed. At 1.5 s a request the log then gains a beat every second, and did every 3 s. It still trails by the time that one put takes, which only waiting could hide.

`wick cluster retire` has a snapshot stored, and waits until all before it is pruned.

## `record`'s four seeds

The records were read, and the seeds not run again to explain them.

| seed | what its record shows | the cause |
| --- | --- | --- |
| 71901 | Eleven searches began together, 129 s after the last fault, and took 7 to 11 s. Eight were incomplete, in a newsroom of one cell. | A page gave up the readings that it had begun after 4.5 s, however sound. It now finishes them. |
| 71904 | One search took 1.7 s, under any limit, and named the other cell as silent. That cell answered searches before, during and after. | One slow question silenced the cell for all. A question now waits while the cell answers probes, and one that is stuck silences no other. |
| 71903 | At 745 s it was still in a storm of 170 s. One restart of an editor's program took up to 61 s, and the median read took the client's whole 4 s for minutes. | Too few processors for the sealed shape. It is no verdict on the product. |
| 71952 | Its record was not kept. Its summary has 17 replies, where the judge wants 20. | Likewise, by the other runs' 132 and 137. That is not shown. |

After those mends 71901 and 71904 were run once each, on three cores, and every promise held. Timing is no part of a seed, so the tests of `fanout` and of the desk's search are the better evidence.

Of two fresh seeds, 81231 `lone-restore` held. 81232 `sick` broke P57, by a fault of the judge's. An editor deleted one document twice, and got 204 both times. The second line rightly says `failed`, since nothing was done, and the judge wanted two that were `done`.
It now wants a line for each request, and one that is not `failed` for each document. The same record then holds, and breaks P57 again with either of the two lines taken out.

71903 was run once more with three cores to itself, and ended in 271 s. It broke P28, also by the judge's fault. A reply waited at the backup, and after the stale restore it was withheld, and editors were told, as [restore.md](../docs/restore.md#from-a-stale-copy) says.
But a reading 2 s after the restore showed it to the judge again, which then took it for a later reply. The exception now goes by the first time that the reply was known in that position. The same record holds, and breaks P28 if that reply's state is changed.
71952 was run once more too, and every promise held.
