# An eleventh look

Someone who wrote none of the product tried to break the conversion, read the changed fault tests, ran the planted bugs, and checked the newest code from outside.
[record/VERDICTS.md](../record/VERDICTS.md) has the verdicts.

## The conversion

The real programs of each earlier commit wrote a tip line of some 16 conversations, with another story than the fixtures'. Sources moved between two devices and back, with a history and without.
Others had a voiding, a choice, a cancellation, a document or a message waiting while the desks were down. There were an old copy of a folder, 41 unsent replies, a declined document,
a restriction, and a codename that had begun again after a deletion. Some 87 answers of the API were compared before and after. Then most folders were opened and went on, and their screens were read.
"Kills" are eight of the desks at random times, and three of each source's program as it unlocks. They were not aimed at each commit, as the conversion's own tests are.

| level | cells, archive | converted from |
| --- | --- | --- |
| 4 | two, a bucket | the spools; then the backup, after new choices |
| 3 | one, none | the spool, with kills; the backup |
| 2 | two, a bucket | the spools; the backup, with kills, and after new choices |
| 1 | one, a folder; and one, none | the spool, with kills where there was a folder |

The answers differed only as the manual says. These faults lay around them:

| fault | since |
| --- | --- |
| **Lost data.** A folder had a message and then a voiding on their way. The conversion held the message for the source to send again, and let the voiding go, which erased it. | Mended, and seen to be. |
| **Unreadable documents.** At level 1, a folder that was not mounted passed for one whose parts were all lost. The status was green, and afterwards no document could be downloaded. | Mended, and seen to be. |
| **A void codename opened.** A conversation of level 1 or 2 was given a random key. Converting its backup later drew another, and so missed the memos of what had been chosen since. | Mended, and seen to be, but for a source that had returned between the backup and the upgrade. The manual says so. |
| A new program that met an old desk was told that someone might have its codename, where the manual said that it would wait. | The steps and the words were changed. That was not run again. |
| With a withheld history, a waiting reply's derived ID lets its reader count the earlier replies. | Found by reading, and stated in the manual. |

The story was not kept as a test: it slept where it should wait, and its screens were judged by reading them.

## The runs

Up to three runs shared four cores, which were idle for 10 to 60% of most runs. A few had less.

| at | held | failed |
| --- | --- | --- |
| d8513899 | record 7101 `sites`; check 60010, 60012 | record 7102 `sick` |
| e9181ecc | record 4203 `upgrade-restore`, 4506 `restore`; check 26435, 26451, 26494, 26504, 60013 | record 4202 `cells-upgrade`, 7102 `sick` |
| 4a881933 | check 70001 | |
| 21901912 | record 4202 `cells-upgrade`, 7201 `sites`; check 26443, 26493, 26502, 26505, 26509, 26513, 60016 | |
| 6963b9e3 | check 26457, 26498, 26503, 26512, 30144, 30145 | check 80001 |
| 51b684c6 | record 7301 `cells`, 7302 `sites`, 7303 `cells-upgrade-restore`; check 26542, 26550, 26558, 26573, 26587, 26612, 60019, 80001, 90001 | |
| 5d3471e1 | record 7304 `chores`; check 26551, 26567, 26578, 26581, 26617 | |
| 0d1a6ba5, the last code | record 7102 `sick`, 7401 `three`; check 26649, 26657, 60021, 90002 | |

Record 4202, 4203 and 4506 had failed in [the tenth look](tenth-look.md). The other seeds were fresh. The attacks' short forms passed at 21901912, and in the CI on the last code.
Not run: the record's `lone` shapes, `spool`, `twins`, `full`, `damage`, `large`, `salvage`, `upgrade`, `cells-restore` and `cells-chores`, and most of the check's.
Of readers, only that they open and become sources under faults was checked (90001).

| found by | what | since |
| --- | --- | --- |
| record 7102 `sick` | A desk that ran for a twentieth of each second was green for some 20 s. One tick in two was on time, and the rule wanted three late ones running. | Mended. The seed then kept P93. |
| check 80001, a new trial | Blocks had just left the memory for the shelves. When all three shelves went back, two sessions of 215 waited a minute for a probe. | Mended: a few blocks stay in memory. The seed holds. |

The record was wrong twice. It took the new sealed choices for parts left in the archive, which failed 7102 at e9181ecc. And its light sources could not send again what a conversion had held.
Both are corrected. Nobody else has read those two changes. 7102 then held.

## The planted bugs

Of the check's 73, 56 were run, at the commits up to 61301624, and are caught. The record's four were not run, nor were these 17:
`5-no-probe`, `6-address`, `accept-half-read`, `accept-unread`, `disk-gives-up`, `green-end`, `keys-early`, `plain-read`, `plain-wait`, `plain-write`, `rekey-never`, `rekey-wrong`,
`stop-drops-log`, `stubs-label`, `stubs-replay`, `trial-clean-end` and `trial-only-voters`.

| not caught at first | why | now |
| --- | --- | --- |
| `cells-stranded` | A return now goes straight to its own cell, so no trial had one wait in another. **That was a gap in the check.** | Seed 70001 adds a cell first, and catches it. |
| `4-no-guard` | On seed 18 the cell had no majority in the seconds whose writes were to be lost. | Seed 31 catches it. |
| `backup-rotten` | The product's trial of each part's key found the rot, so the run failed under another name. | The plant takes that out too, and is caught. |

Six more had ceased to fit the code, and were fitted again.

## The second reading

| test or verdict | as strict? | |
| --- | --- | --- |
| An ID that its source has left may give 404. | Yes. | P91 judges the move, and that the old ID is gone at the end. |
| A voiding may delete a document with no receipt. | No. | It may no longer delete one that either end has seen whole, except around a restore, a deletion or the earlier release. |
| Empty conversations are passed over, if there are strangers. | No: a regular's twin could hide there. | Now one for each stranger who was never welcomed. |
| Any deletion excused a withheld history's return. | No. | Now only if no conversation is left to withhold. |
| health and sick desks | One case was lost: a withdrawn node serves again once the others are as sick. | It is back. |
| the calendar's last two mends | Yes: each test fails without its mend. | By reading, a desk that dies within seconds of waking has saved no doubt about what it dated meanwhile. |
| 996 | No: 30,000 records had to fit, where the manual says some 45,000. | It demands 45,000. |
| 860, 905 | No, and they cannot be. | No desk can tell a rehearsal from a restore, or one refusal from all. |
| 426, which now waits for a witness; 318, which is deleted; 317, which now runs `sweep` | No. | Accepted as limits, and not as mends. |
| `TestAGroupSentTwiceIsSavedOnce`, the guide's mistakes, the rigs' listing of cells, the lab's witness of blocks | Yes. | |
| The lab starts a warm-up's sessions in turn when it is short of processors. | No: that load is gentler, and a late session is given no messages. | Read a figure beside `sessions.late`. |
| `TestAQuietSessionsBlocksOutliveEveryShelf`, which first waits for a fuller stock | Yes. | |
| the transcript `aid-lost-whole` | Not in time: it runs for 14 s more, where 6 did, and the reply comes 5 s later. | The other transcripts that were written again were not read, nor was the slowing of the lab's editors. |

## A second reading of the light sources

4a881933 left the record weaker in two ways, which are not yet mended. `lightScreen` hides every replaced entry, where the real screen hides only missing or cancelled ones.
And every failure of a light source is labelled `perhaps`, so P24 excuses a duplicate even of a message that is known not to have arrived.
