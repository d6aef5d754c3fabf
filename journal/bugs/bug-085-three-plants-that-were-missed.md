# 085: three plants were no longer caught

**How it showed.** A run of all the plants found nothing broken with `bits-unseen`, `cells-stranded` or `late-intake`. In each the check had left something to chance. No bug of the system was behind any.

| plant | cause | fix |
| --- | --- | --- |
| `late-intake` | The plant still left quiet sources without blocks for up to 23 s. But a stall counts from when something waits, and the service's first word to those came 5 to 17 s after its return. The longest was 17 s, against 18. | In that trial the service writes to every session as it returns. The plant is as it was. |
| `bits-unseen` | A node could serve from a database with a hundred bad bits, so long as no client met one. The next round damaged its log, which it did report, and the whole disk was replaced. In the run that was missed, a bit also fell in one of etcd's settings, whose check the plant had left in. | A node that first starts with those bits must say so before the next round. The plant takes that other check out too, and is now to break "nobody is told what is not so". |
| `cells-stranded` | Since [412](bug-412-cells-cut-apart.md) a return also leaves a cell after 40 s, which is within the limit. And only chance put a return in the cell as it went down. | The plant takes that move out too. Sources return during the cut that comes before the stop. |

No limit and no seed has changed. Two trials ask more of the system by their load, and one by its judging.

**Test.** The plants themselves, and their seeds with no plant, once each.

| plant | caught | its seed with no plant |
| --- | --- | --- |
| `late-intake` | in two runs of two, 4 and 7 times | 2010 passes; the longest stall is 9 s |
| `bits-unseen` | in two runs of two | 2003 passes |
| `cells-stranded` | in one run of one, 18 times; without the added returns, only twice and once | 2012 passes; the longest stall is 31 s |

**What failed.** A wider `bits-unseen` alone was still missed. And the new finding was at first made only of a node that served, but in one run the planted node stopped in a loop instead.

**Cost.** None to the system. `cells-stranded` no longer shows that the check would see a loss of the view's move alone. That now costs a return 40 s, and TestAReturnLeavesACellThatGoesDown is meant for it.

**Attacked** by a second reader. No limit, debt or finding was taken away, so each trial is at least as strict. Seeds 2010 and 2012 passed once more, with stalls of at most 7 and 24 s. The plants were not run again.
By reading, a sound node fails the new finding only if all hundred bits fall where nothing reads them. The finding is not made on seed 5010, whose first bits are flipped under a running node.

That seed failed, for an older fault of the check. A handler met a flipped bit, and the node warned that its copy was damaged and stopped, as it should. The check took the warning for one that no fault explains.
Damage now explains it (`TestDamageExplainsAHandlersFailure`, which fails without that). The same words from a node whose bits were not flipped are still a finding.

**Found by** a run of all the plants.
