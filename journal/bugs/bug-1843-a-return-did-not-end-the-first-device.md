# 1843: a return did not end the conversation on the first device

**Found by** the record, seed 41042, `cells-upgrade`. It broke P42, and nothing else.

**How it showed.** Source s00 left its device 2 at 170.62 s, and that device had not learnt of the return at 412.49 s.

Record 7719 `upgrade` later broke P42 in the same way, at 5bf3af76. Neither run's logs were kept.

**A cause, reproduced.** A session that a return ends says farewell for two minutes. One that a conversion ends is just gone, and its source learns of that only by a knock. A source knocks at once if it sees its whole cell restart, but a quiet one that has not does so only after five probes, some 150 s and up to 225.
The record kills whole cells while they convert, which mostly hides this. In a copy of it that did not, and in which every source moved just after the upgrade, a quiet device of the earlier release said "Connected" until the run ended, 88 s after the upgrade.
So the return had nothing left to end, and the device had not been told. That the two first runs were this is inferred, and not proved.

| at 5bf3af76 | |
| --- | --- |
| 7719 `upgrade` and 41042 `cells-upgrade`, as they are | held, once each |
| both, with every source moving around the upgrade | held, once each, in 61 moves |
| 7719 `upgrade`, with those moves and no kills | broke P42, in one move of 17 |
| 7719 `three`, with no upgrade | held, in only 3 moves |

**A wrong guess.** That it came with the wrong counts of unread messages in 7719. Those did not show again at 5bf3af76, and are not explained.

**Still open.** The converter now stops the whole cell, and an earlier program is told that it is too old. But in one such run a quiet one still said "Connected" 80 s later. By reading, the same holds with no upgrade for a device that misses all of the farewell; that was not run.
Knocking more often would shorten the wait, at a key exchange for each knock.

**Test.** None.

## The mend

A source can miss a farewell in three ways: it lost all its gateways, its cell restarted without its blocks, as at an upgrade, or its cell was away for over a minute. After each, what it heard before no longer counts.
`Status.Heard` is zero until the next reply, so the page says "Reaching the newsroom". The first two already send supplies at once. In the third the next probe brings a knock, so knocks are spread over 30 s.
Test: `TestASourceThatMayHaveMissedItsEndDoesNotGoByWhatItHeardBefore`. It replaces "None" above.

**Not built.** To knock at once after every restart, which would put 40,000 key exchanges in the way of the first replies. A program of an earlier release keeps its own ways until it knocks.
