# The last outside check

A model that wrote none of the product's code read what changed after 290a5ddf, and ran [the record](../record/README.md) on fresh seeds, each once. Its judgements are model-made.
[The check and the scripts](last-check-and-scripts.md) ran beside it, and [the verdicts](../record/VERDICTS.md) rest on both.

## The record

**All 42 runs held, the 20 with restores (93101 to 93120) among them.** Four to eight ran at a time, on processors that were mostly full.

| code | seeds that held |
| --- | --- |
| 46fd63d4 | 93101 `restore`, 93102 `lone-restore` |
| 35427765 | 93103 `cells-restore`, 93104 `sealed-restore`, 93105 `recent-upgrade-restore`, 93106 `upgrade-restore`, 93107 `cells-upgrade-restore`, 93108 `restore`, 93109 `lone-restore`, 93110 `cells-restore` |
| c5263c33 | 93111 `sealed-restore`, 93112 `recent-upgrade-restore`, 93113 `upgrade-restore`, 93114 `restore`, 93115 `lone-restore`, 93116 `cells-restore`, 93121 `hostile` |
| 3154e6ae | 93117 `sealed-restore`, 93118 `restore`, 93119 `cells-restore`, 93120 `lone-restore`, 93122 `sealed`, 93123 `mirror`, 93124 `sites`, 93125 `recent-upgrade`, 93126 `cells-mirror`, 93127 `cells-sealed`, 93128 `sick` |
| 139c38a6 | 93129 `cells-chores`, 93130 `damage`, 93131 `twins`, 93132 `full`, 93133 `salvage`, 93134 `lone-mirror`, 93135 `three`, 93136 `cells`, 93137 `large`, 93138 `spool`, 93139 `lone`, 93140 `chores` |
| 2fee0a8c | 93151 `cells`, 93152 `restore` |

**What they do not show.**

- In 9 of the 20 restores the archives were lost too, but in none did a reply have to be written again. So no real run has tried the judge's new rule for that.
- A disk was put back only 9 times in all.
- `sealing`, `upgrade-sealing`, `upgrade`, `lone-upgrade`, `cells-upgrade` and `cells-recent-upgrade` were not run.
- The mend of 2962, in the session's protocol, came after all but the last row. The 20 restores are on four commits, and not on the last.
- [Fifteen earlier seeds](what-a-restore-cannot-know.md), run by the restore's builder, had two failures. One was mended. The other, 82103, was on no list, and is now **2901**:
  three searches said that they were incomplete, with no fault, on starved processors. It is probably [K34](bugs/bug-K34-searches-are-incomplete-with-no-fault.md) again, which is not proved. It has no test.

## Promises that are weaker than at 290a5ddf

The brief's five promises are worded as before, and `record/PROMISES.md` has not changed. [The first check](outside-check-level-7.md#promises-that-are-weaker-than-at-5bf3af76) has those that are weaker than at 5bf3af76. Of those, 2540, 2541 and K6 are narrower, and still open.

| promise | what changed | does the fault model's rule allow it? |
| --- | --- | --- |
| P81, P42 | The pages dial at *Begin*, and show the codename after the first message. They used to wait until it was typed back. So a source can send a tip and never be able to read the reply (2943). The old order is a button. | No limit applies. It is a choice of design, and the default. |
| P13, P28 | With every disk and archive lost, replies that waited at the backup are not sent to a source that returns (1841). | Yes, by limit 2, which [someone else tried to refute](third-refuting.md). Where the argument does not reach, it is 2982. |
| P12, P16, P67 | A cell that is silent during its restore confirms chat on waking. | **No.** It was called limit 4 for an hour, and is now 2981. |
| P10 | Machines that have all rebooted wait for one archive, and copied disks for the third desk. | Yes. It costs time, and saves writes. |
| P5, P89 | A dozing reader may hear of a view 20 s late. | Only with that option. |

`restore.md` no longer says that what has expired expires again after a restore. That was not looked into.

## A second reading

The owner's rule is that a wrong test is replaced by one as strict. Four changes were not.

| change | verdict |
| --- | --- |
| The record's editors write again what a stale restore passed over (1841) | **Less strict, and tightened.** It took the desk's own note as the excuse. The judge now wants a reply from before the loss, and a source that has since returned to no history. It was first made to fail in every such case, and then narrowed to this once 1841 had become a limit, before any run had ended. Seeds 79016, 79025 and 79029 stay failed. |
| The check's editor reads 16 conversations at a time (b78f8224), and gives a sign-in 10 s (6b14b2c6) | **Less strict, and narrowed.** The reason was a lone desk with a bucket (2101), but every shape got the slack. Only those get it now, and for them the timing is looser than it was. The price showed at once: on overloaded processors other shapes' editors took minutes to sign in (2963). |
| The lab's editors write to the desk that owns a conversation (b66465dd) | **An easier workload, and now off** unless `WICK_LAB_TO_OWNER` is set. No browser or editors' program does so, and takeovers hardly tried the passing on of requests. **Figures from b66465dd until 8b1bf306 had that help,** which [its entry](desk-cost.md) puts at 2% of the desks' CPU. |
| K6's test lost its mark, since a copied disk now shows | **K6 was left with no test.** A snapshot still loses the write, and has a marked test again. |
| The record's and the check's old disks | Unchanged, but they are copies, which the product now sees. Every other one of the record's is now a snapshot. The check's are not. |
| The record waits for every cell's refill (2542) | As strict. It wants more of each cell, in the same 300 s. |
| A swap of a disk waits for a backup there (2543) | As strict. The desk is still killed during the backup. |
| `hostile` restarts the first layer for its stand-in (2545) | As strict. No trick or rule has changed, and its tricks on a source now run. |
| The check waits a minute for sources before it audits a trial that gave up | As strict. That run has failed already. |
| The check's newcomers set `Config.Fresh` | Right, since the manual says that others wait for a cell that is down. Visitors that are no newcomers still search. |
| The check takes a 404 for a deletion only after one was sent | Stricter. |
| The report's `strain.limit` counts only the run's own processors | No limit or exit code depends on it. |
| The tests of links, disks in doubt, the archiver, the notes' model and the browsers that lost lines | As strict, by reading. The test of two slow disks now has 90 overlapping writes for 12 in turn, with the same limit. Most browser tests still begin by the old order. |
