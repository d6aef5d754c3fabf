# K34: two searches call themselves incomplete with no fault

**Found by** record 8141 `cells-upgrade-restore`, in [the refused work](../refused-work.md).

**How it showed.** Both were at one desk, while fifteen runs shared 19 cores.

**The cause.** The time limits, as far as [the second record](#the-second-record) shows.

**Mended** [later](../one-cluster-confirms.md#records-four-seeds). We had thought that a desk cannot tell a slow cell from a dead one.

**The test.** That seed, by timing.

**Seen again** with that seed, through the converter: 8 of the 136 last searches, and no other promise was broken. The run shared three cores with another test of two cells.
Its median search took 2.7 s and the slowest 12 s, where a desk waits a few seconds for another cell. So both runs were starved. It has not been run on quiet cores.

**Run again** once each, with version 5 of the tip line: 8141 `cells-upgrade-restore`, and 8141 `cells-restore`, which has no upgrade. Neither had an incomplete search. The first showed 1841 and 1843.
The judge counts a cell that misses a search's time limit as incomplete too, which fits a starved machine. That was not reproduced.

## The second record

A desk gives a cell 6.5 s for a page of a search, and a cell gives its own reading 4.5 s. A cell that misses any limit is called silent at once until it answers a probe, and a desk's rounds of the staff allow only 2 s.
The record searches twelve conversations at a time.

| searches begun in | count | median | warned |
| --- | --- | --- | --- |
| 480 to 500 s | 18 | about 1.3 s | 0 |
| 520 to 530 s | 14 | 6.6 s | 6 |
| 530 to 540 s | 32 | 4.2 s | 2 |
| 540 to 560 s | 51 | 5.0 s, and then 2.6 s | 0 |
| 560 to 570 s | 21 | 1.1 s | 0 |

- Five of the eight began together at 523.6 s. Two ended after 6.6 s, which is the limit. Three had a second page, and took 9 to 10 s.
- Two more took 6.2 and 7.8 s.
- One took only 1.6 s, from 527.5 s, at a desk that was stalled in two of those five. Only a cell that was already called silent fits that. The record did not keep which warning a list gave, so this is not shown. It now keeps the silent cells.

Each of the eight listed one conversation, and the judge found no search that missed a tip. No warning came before or after those 15 s, with nothing restarted, so the record shows nothing that the upgrade or the restore left unreadable.
