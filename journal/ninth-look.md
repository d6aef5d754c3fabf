# A ninth look

New testers had the core, the source's program, the library and connectors, and the operator's tools. Another tester attacked each mend, and then the mends of those, until a round found nothing. No format changed.

## Mends that caused bugs

| first mend | what followed | how it ended |
| --- | --- | --- |
| 685, a clock in dispute | 686 caused 688, and 687 caused 689 | 686, 785 and 786 are open. 786 is new: things are deleted late, where before they could be deleted early. |
| 698, a rescued copy | 646, and then 647 | In tests of 847 shapes, none left parts shared or a void codename in use. 649 is open, and one of its shapes is likelier than it was. |
| 735, a deleted document that went again | 692, which lost a document | Most of 735 was undone, and is 792. |
| 740, a folder that was taken over | its sibling 741 caused 742 | Mended. |
| 642, a rehearsal after a revocation | 643 | Mended. Attacking it also found 644, which was older. |
| 845, a revocation from old copies | 846 | Mended. Part of 845 is open. |

The last mends of 648 and 742 were attacked only by reading. 646, 647 and 648 were shown only in tests.

## The promises

[record/VERDICTS.md](../record/VERDICTS.md) has a verdict on each, from after the last mend.

| at | runs | held | the rest |
| --- | --- | --- | --- |
| 30c97eef | the outside review's record, 42000 to 42010 | 9 of 11 | 42003 and 42008 are [860](bugs/bug-860-a-restore-needs-one-more-command.md). |
| 30c97eef | our record, 42011 to 42013 | 3 of 3 | |
| 30c97eef | the check, 22 seeds, five with the harder storm | 20 | 31201 and 42100 were a fault of the check's own, 095, and pass with that mended. |
| 18e5b102 | the outside review's record, 43000 to 43010 | 10 of 11 | 43003 is 860. |
| 18e5b102 | our record, 43011 to 43015 | 5 of 5 | |
| 18e5b102 | the check, 27 seeds, four with the harder storm | 26 | 28732 is [096](bugs/bug-096-an-old-folder-repeats-an-unknown.md). |
| d0c1edec | the 45 fuzz targets, five minutes each | no input failed | `FuzzRoute` ended with the fuzzer's own "context deadline exceeded" as its time ran out, after 4.8 million inputs. |
| 18e5b102 | `replay`, `tag`, `drop`, `accuse`, `two-faced`, `evicted`, `lying`, `withhold` and `swamp`, in full | 9 of 9 | `herd` takes ten minutes, and was stopped after six. |
| ccaa33d6 | `half-hour` | no | It [failed on a busy machine](bugs/bug-321-strangers-half-hour.md), before its purge. |

## What the mends cost

In `newsday`, against 2100203, the median p99 rose from 1.83 to 1.90 s, and a message takes 5.54 blocks where it took 5.51. The intake needs a sixth less of the processor. [docs/performance.md](../docs/performance.md#a-good-day-newsday) has the runs.

## What there was no time for

- Every scenario but `newsday`, `long-day` among them, and the other attacks in full. Their figures are older, and say so. `make test` runs the attacks' short forms.
- `make plants` and `make known-bugs` on the last code.
- Twenty runs in a row of every package that runs whole networks. One attempt drove the load past 500, and was stopped in its second round with seven packages failed, most for time. [094](bugs/bug-094-two-tests-and-the-nodes-own-upkeep.md) has the four tests that were looked into.
