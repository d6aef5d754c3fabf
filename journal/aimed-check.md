# The check, aimed at what it had missed

## The problem

Testing from the outside found twenty-two faults in 6dc7c98, on which [the check](wider-check.md) passed. Of fifteen new planted bugs it caught six. It never stopped a
node cleanly under load, flipped no bit, filled no seats, and did not look whether keys changed. Its one old backup had no document and no trace of blocks.
Meanwhile blocks moved to a shelf, history began to fold, and disks began to prove themselves.

## What was added

Thirteen [aimed trials](../check/README.md#aimed-trials-seeds-2001-to-2017), each with a plant. And on the seeds that there were: stops by SIGTERM, drawn with dice of their own so that
no earlier fault goes; folding after a second; deleting everything at the end, after which the bucket must be empty; a nil from `End` taken at its word; and no talk of damage on a sound disk.

## What it found in the system

| fault | seeds | the mend |
| --- | --- | --- |
| `status`, run on another machine with a node's file, asked itself, and called a sound node silent. | all | e62781e |
| **A return waited for good in a cell that had gone down,** though its conversation was in another. | 2012 | 925b7bb |
| **With the bucket down, a return to folded history stood still** for the whole outage, 99 s, and was told nothing. | 112, 117 to 119 | 5ea0f87 |
| **An editor's reply to a live conversation was confirmed and never delivered.** A cell came back with an empty twin of it, and took the reply in the second before the cells compared. | 1020 | f170f4c |
| After the mend for stranded returns, a session failed just after its return. Most likely the return that it had left behind woke, and took the conversation. | 1050 | an overtaken return is refused |
| A return paid two commits for each segment of its history. | 1030, 1045 | 24d69ff, in part |

Each lay where two features meet. None lost a byte that a source had been told was saved.

**The stranded return** could have been failed openly, with no new dialling for a watcher to see. But then a fault costs more than time. It could have moved after any long silence, but then a
service could choose the moment for one source. It moves only when the view, which all sources share, has lost its cell. So it still waits if the authorities die in the same second.

[no-twins](no-twins.md) has what became of the next two.

**One misdelivery remains** (seed 1050). If the source's own cell is down, a desk beside the empty twin cannot know that it is one. Refusing replies to empty conversations while any cell is silent would
close that, and would break "a cell stands alone". The reply is kept apart, marked as failed, with a note. The judge still calls it a finding.

**Slow returns are not cured.** With every `fsync` at 150 ms and a takeover every 15 s, a call takes 0.9 to 1.8 s, and a return by way of the wrong cell is some thirty in a row. The slowest, in seconds, against a limit of 60:

| | seed 1030 | seed 1045 |
| --- | --- | --- |
| 6dc7c98 | 66 | 54 |
| with folding hurried | 66, 73 | 66 |
| and many segments to a step | 65 | not run; seed 1060 gave 65 |
| and five waits for the cluster fewer | 47 | not run; seeds 1015, 1060 and 1120 gave 44, 61 and 80 |

The limit stays, and that trial fails on some seeds, as it did before. Each is one run, on a busy machine. A source still waits up to 10 s for the wrong cell to agree that it has left, and adopting and joining are still two steps.

## The fifteen plants

None is harmless. The check catches four: `rekey-never`, `restore-era`, `seats-anyone` and `shard-regained`. The other eleven are kept as plants that name a Go test. Seven had one.
Four had none that was meant for them, and now have: numbering replies after a restore, letting go of a shard that is handed over, a takeover's fence, and a verdict's.
Their windows are milliseconds wide, or need hours between a backup and its restore.

## Where the check was wrong

- **Its keys hardly changed.** The knob that hurries them missed the path of a restarted source: 17 to 42 changes in a storm, where a mild one now has 100. One hard storm still left only 44 (seed 1031).
- **Its operator left a removed node running during a salvage.** The restored cluster rightly stopped on meeting that disk (seeds 91 and 96).
- A disk that answers with an I/O error is rightly called damaged.
- **Five of the new plants were missed at first.** A node that panicked in a loop on its bad bits was excused, and may now stop only once. Twelve stops never met an overwriting, since etcd had let go of no
  file; it is now hurried too. A cell was closed for 40 s, and the limit is 60. One plant changed nothing, and one had too narrow a window, and went to a Go test.
- `late-intake` was caught, and after later changes to the supply it was missed. The plant now stops every fresh start of first aid, and puts off the probes too. It is caught narrowly: 34 s, against 30.
- Four older plants had stopped working: the system had gained a second defence against two, one now made the desk panic, and the stops had moved the last one's moment.

**Two changes were taken back.** After seed 1031 failed, a run waited for its 45 changes of keys (21f8d28). After seed 1035 failed, the judge excused an early reply that stays in a twin (82745b2), without checking
that the desk shows it as failed. A second reading found both looser than before, so both are undone, and such seeds fail again.

**The last run** (b8dd849): 22 of 23 fresh seeds passed, one of each trial among them. In seed 378 a node's disk failed, and it began to join anew. Before it had, all three were stopped and a second disk was wiped. The cell then
waited for an operator, which is its rule for two disks lost. The node should have kept a disk whose errors passed, and [now does](disks-lie.md#a-disk-that-only-gives-errors).
