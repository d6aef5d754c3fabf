# An eighth look

Three new testers had d3680e4e for about an hour: the core, the clients, and the operator's tools. They made 21 finds on the real programs. Other testers then attacked the mends, and the mends of those, and each round found more. Many were caused by a mend.

## The promises at d3680e4e

The record held in all 13 shapes, and the check on nine seeds. By that tester's own runs, 75 of the 90 promises held, many only in part. P9 and P22 were not tested.

| broken | by |
| --- | --- |
| P3, P4 | 700 |
| P5, P8, P13, P20, P88 | 900; P13 also by 426 |
| P12, P23 | 183 |
| P42, P45 | 220 |
| P50 | 242 |
| P74 | 701, 702, 950 |

"Held" does not outweigh a known issue that was not run, nor the other two testers' finds. Those also broke P19, P24, P30, P36, P43, P47, P56, P58, P65, P67, P68 and P77. The table was not made again after the mends.

## After the mends

| at | runs | held | the rest |
| --- | --- | --- | --- |
| 8b295602 | the record, seeds 32000 to 32003 | 4 of 4 | |
| 9971c555 | the record, 33000 to 33011 | 12 of 12 | |
| 9971c555 | the check, 33100 to 33109 and 30012; three with the harder storm | 11 of 11 | |
| a380c218 | the outside review's record, 34000 to 34010, one in each shape | 8 of 11 | 34008 and 34010 are [860](bugs/bug-860-a-restore-needs-one-more-command.md). 34002 is its judge's race, [092](README.md#bugs), and ours finds that record sound. |
| e289eed3 | the 73 plants | 70 caught | The other three are caught since [085](README.md#bugs). |

Four runs of the first two rows used our own copy of the record, which runs `take-over`.

## Three mends that were undone

Each mended a narrow bug by breaking something that everyone uses, and the tests had been changed to suit.

- For 222, a new version of the link would have shut out every source's program. The word now rides in a field that was there.
- For 183, the API refused every script that named no version. It now serves them as before.
- For 704, the judge was taught an excuse. The screen was mended instead.

The outside review's record, run as it is, would have failed on the last two. So run that, and not only our copy.
