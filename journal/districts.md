# Districts: a lab that grows with the cells

**The problem.** Every process of sources drew the whole plan, one process played every editor, and one judged every
line. Measured on a busy machine, for one draw:

| | messages | whole plan | one district |
| --- | --- | --- | --- |
| `newsday` | 101,630 | 0.15 s, 21 MiB | the same |
| `nation` | 605,098 | 1.1 s, 133 MiB | 0.14 s, 17 MiB |
| `million` | 1,887,032 | 4.6 s, 411 MiB | 0.26 s, 17 MiB |

The memory is what stays after the draw. The time matters more: while any session is late, the plan is drawn again every
second, and has one second to be ready. `nation` would have had 128 processes doing that, and each too slowly.

## Cutting the plan

| option | |
| --- | --- |
| draw once, and ship each process its share | the plan depends on who has opened, so somebody would have to draw and ship it every second |
| draw everything, and keep one's own share | saves the memory, and none of the time |
| a plan for each process of sources | the smallest draws, but it changes what a seed means with one cell, and ties the traffic to the number of hosts |
| **a plan for each district, with as many districts as cells** | chosen (3ad19a0); the others were not built |

A Poisson stream that is split by chance is several independent Poisson streams. So a district takes every n'th rank,
and the part of each stream's rate that those ranks weigh, and needs nothing from the others. Surges, faults on sources and
churn are dealt out evenly, where the whole plan drew them by chance; a surge of 16,000 now has exactly 2,000 in each district.
One cell is one district, whose draws are the same as before, so figures from before and after can be compared.

A district could have been one cell's sessions. But a source chooses its cell as it opens, and may move. Telling it
where to go would have left that choice untested.

## Judging in place

A message is sent on one host, paid for on a second and received on a third, so no host can judge its own lines alone.

| option | |
| --- | --- |
| each host reduces its lines to sums or hashes, to be compared | shows that something differs, but not order, waits, or which message. A weaker judge |
| each host packs its lines tightly, for one judge | by estimate some 70 MB for `nation` and 220 for `million`, most of it blocks; and a second format to trust |
| judge by cell, since the intake's lines are there already | the editors do not know the cell of a session that never opened, and the plan is by district |
| **hosts hand each line to its district's judge** | chosen (e2eb8ca); the others were not built |

Every check is about one session, given the faults, so the same checker runs unchanged on a district's lines. The
intake knows sessions only by ID, so the sources' hosts first say whose each ID is. An ID that nobody claims is still judged,
in a district chosen by its hash. A judgement keeps every wait and not a histogram, because limits are held against exact percentiles.

`nation` at a fiftieth (6,400 sessions, 12,151 messages and documents, eight cells), on nine hosts that shared one machine:

| `merge` from | bytes | time |
| --- | --- | --- |
| the judgements | 293,848 | 0.04 s |
| all the parts | 52,732,940 | 1.5 s |

The two reports differed only in the clocks' error and the editors' memory, which go on being measured while the hosts judge.
At 24 bytes a message, `nation` should need 15 MB and `million` 45; that is not yet measured. For a one-cell `worst-minute` at a fiftieth, the
checkers from before and after wrote the same `report.json` and `report.html`, byte for byte.

## What we found

- Cells first put their number in an ID's last byte, and the lab chose the sessions whose stock it follows by that byte. For
  twenty minutes every session of a one-cell run was followed, at the intake's expense, and nothing failed. It now goes by the first byte (823765a).
- Promise 5 excused a stream while "the intake" had no majority. Counted over 24 nodes, a dead cell would have been no
  standstill at all. It is now judged for each cell, and a cell that is down excuses nobody else's sessions.
- With two cells of three down for 25 s, one session "failed" that no source had. Its source had said hello to a cell that then died, and opened
  in another; the first cell came back, found the twin, and ended it, as it should. The lab counted every `failed` line. It now leaves out one whose
  ID its source gave up, before it had ever opened, for a cell in which it did open. Any other ID still counts, and so would a message in the twin.
- 24 nodes on one shared disk all stall together. In the first two runs of `nation` at a hundredth, the desks of unrelated cells
  stood still at the same moment, for 14 and for 6 s, and p99 was 8.1 and 2.8 s. No promise broke. With the disks
  in memory, a run at a fiftieth had no such stall, and a p99 of 1.88 s.
- At first every district's editors signed in to every cell. Those 256 sign-ins, each a passphrase to hash, were not done by the end of a
  60 s warm-up on a busy machine, and the first replies waited 7 s. Editors now sign in once, each district's at a different cell.

Every run so far was on one shared machine, at a load of 100 to 200 on 32 cores. No promise broke in any. Those of `nation` had fewer relays and gateways
and a shorter warm-up than its file; the last three had their disks in memory.

| run | seed | reply p99 | desk p50 | exit |
| --- | --- | --- | --- | --- |
| `nation` at 0.01 | 1 | 8.14 s | 11 ms | 3 |
| the same, in districts | 2 | 2.81 s | 16 ms | 3 |
| at 0.02, a sign-in for each cell | 3 | 1.88 s | 22 ms | 3: a hold of 0.49 s |
| one sign-in, checked across the cells | 4 | 3.79 s | 544 ms | 3 |
| the same, with that check's reads side by side (376f762) | 5 | 1.96 s | 43 ms | 0 |

The machine was also less busy in the last run, so the gain is not all that commit's. A check of a sign-in holds for a second, so a slow round over the cells delays every
message. `desk_wait_s` is the figure to watch at full size. `bad-disks` on two cells and the tests' `every-fault` on three both exited 0. With two cells of three down for 25 s,
the third cell's replies had a p99 of 2.5 s.

## Not done

It has since run with eight cells ([nation](nation.md)). Processes' samples all go to the first district's judge. Editors write only to desks in a conversation's own cell, so the lab does
not load the path through another cell's desk. A fault cannot name a cell.
