# The outside tests

Each pass was made on the real programs, by a tester who had written none of the code. The table shows whether the mending converges. **So far it does not:** every pass has found something new.

| code | part | lost | hole | wrong | stall or other | bugs |
| --- | --- | --- | --- | --- | --- | --- |
| 34c37f7a | the first tests, of every part | 17 | 26 | 42 | 40 | 1001 to 1125 |
| 34c37f7a | clients and connectors | 3 | 5 | 5 | 0 | 1201 to 1213 |
| 34c37f7a | the operator's tools | 6 | 6 | 2 | 0 | 1221 to 1234 |
| 34c37f7a | the record, against every promise | 3 | 2 | 6 | 3 | 1241 to 1254 |
| fde0e1c2 | clients and connectors | 2 | 4 | 2 | 1 | 1401 to 1409 |
| fde0e1c2 | the operator's tools | 2 | 1 | 1 | 0 | 1421 to 1424 |
| fde0e1c2 | the record, against every promise | 1 | 0 | 2 | 0 | 1441, 1442, and another way to 1351 |
| 71bab84d | clients and connectors | 0 | 1 | 4 | 1 | 1601 to 1606 |
| 71bab84d | the operator's tools | 1 | 3 | 3 | 0 | 1621 to 1627 |
| 71bab84d | the record, against every promise | 0 | 3 | 2 | 0 | 1641 to 1645 |
| cf7d0b57 | clients and connectors | 0 | 1 | 1 | 0 | 1801, 1802 |
| cf7d0b57 | the operator's tools | 0 | 1 | 0 | 0 | 1821, seen once |
| cf7d0b57 | the record, against every promise | 0 | 0 | 0 | 0 | only 318 again |

The three passes at cf7d0b57 each had well under their hour, so their few finds show no convergence.
That record's verdicts were 34 held, 36 held in part, 1 broken and 76 not tested. Its sealed storm, seed 9101, raised one flag on P92, which the tester put down to the judge; nobody else has read that.

The earlier record's verdicts were 50 held, several only in part, 27 broken and 70 not tested. Six storms of faults lost nothing that was confirmed.
The later one's were 79 held, many only in part, 7 broken and 61 not tested; it did not run the scripts of known bugs. Its four storms lost nothing but what restores and deletions take.

At 71bab84d they were 58 held, many only in part, 12 broken and 77 not tested. Thirteen runs under load lost nothing. Seven raised flags, which the tester put down to the harness, the checkers or the manual; nobody else has read that.

## Tests of the fixes

| fixes | finds | regressions among them | bugs |
| --- | --- | --- | --- |
| backups, `seal-stored` and key lists | 5 | 1 | 1301 to 1304, and the end of 1026's entry |
| the library, and the probes | 4 | 2 | 1351 to 1353, and the end of 1045's entry |
| a source's team, voiding, and the terminal | 7 | 6 | 1311 to 1317 |
| editors' acts and pages | 9 | 4 | 1321 to 1329 |
| the rule for who may read | 6 | 4 | 1331 to 1336 |
| those taken from [the refused work](refused-work.md) | 3 | 1 | 1341, and what is left of K66 and 1066 |
| the mends of those finds | 3 | 2 | 1361, 1362, and the end of 1322's entry |
| restores and the operator's tools | 5 | 3 | 1501 to 1505 |
| the editors' program, who may read, and versions | 4 | 3 | 1521 to 1524 |
| the library, the terminal and `open` | 3 | 3 | 1541 to 1543 |
| the mends of those finds | 2 | 1 | 1561, 1562 |
| the source's program, search and the library | 4 | 2 | 1661, and the entries of 1603, 1605 and K58 |
| the cell's waits | 2 | 1 | 1671, 1672 |
| level 6, purges, moves and restores | 3 | 2 | 1683, and the entries of 1504 and 1626 |
| the editors' program and the safe | 6 | 2 | 1681, 1682, and the entries of 1406 and K74 |
| 1651 | 0 | 0 | |
| 1626, 1683, 1801 and 1802; for the first three, only their own scripts | 1 | 0 | what is left of 1802 |

Many of the regressions showed only with two releases side by side, or on data that the earlier one had stored. No fix had been tried so before it landed. **That belongs in the fix, and not only in its test.**

1321, 1354, 1453, 1454, 1459, 1561, 1681 and 1703 came with fixes, and stand. The bugs that they replaced were worse. The fixes of K11, K29, K39, K74 and K110 were undone, and their entries say why.

The fixes also took the page's download 19 kB past its bound. The bound was kept, and packages that do little of a browser's work are now compiled without inlining, which saves 112 kB. The page's speed was not measured again.

## Runs of the record and the check

| seed and shape | code | result |
| --- | --- | --- |
| 10122 `sealed`, 8141 `cells-upgrade-restore`, 10120 `three`, 10111 `cells-sealed`, 10024 `sealing` | 71bab84d | held |
| 10112 `sites` | 386afd3f | **Broke P24,** by the fix of K29, which was undone. It held at cf7d0b57. |
| 10113 `restore` | 386afd3f | **Broke P13 and P24:** 1651, 1652. It held once with their mends, which gave the record two excuses. |
| 31003 `sealed-restore` | 386afd3f | **The same.** With the mends it **still broke P13:** an enrolment that straddled the disaster later got "No key of kit is known". The cause is not known. |
| 31004 `chores` | 386afd3f | held |
| 1 `sealed`, with `STORM=40` | 386afd3f, 93489cdf | held, in three to four minutes |
| check 24 | before e371b6e5 | held. Seeds 25 and 26 were cut short, and have no verdict. |
| 41021 `cells-upgrade-restore` | cf7d0b57's programs | **Broke P13 and P28:** 1841. |
| 41031 `sealing` | the same | **Broke P103:** 1842. |
| 41042 `cells-upgrade` | the same | **Broke P42:** 1843. |
| 41001 `sealed`, 41002 `cells-sealed`, 41003 `upgrade-sealing`, 41004 `hostile`, 41011 `sealed-restore`, 41012 `sick`, 41013 `cells-chores`, 41022 `salvage`, 41023 `chores`, 41032 `upgrade`, 41033 `lone-upgrade`, 41041 `upgrade-restore`, 41043 | the same | held |
| check 42001 to 42060 | the same | 25 held, and **35 failed:** the bucket still had memos after all was deleted. Memos are meant to stay, so the judge was mended, and a second reader agreed. With it 42002 held; the others were not run again. **42053 also stalled:** 1844. |

## The last check

This was made at cf7d0b57, before the fixes of 1626, 1683, 1801 and 1802.

- **The 136 reproductions of the first tests** ran once each, and 116 passed. Seven showed their bugs: 151, K2, K3, K6 with K9, K24, K27 and K29. K2 and most of K3 had been called mended.
  Thirteen have no verdict. Those of 1012, 1013, 1015, 1067, 1071 and 1088 name no version. Those of 1002, 1014, 1028, 1048 and 1070 ran out of time or draws on crowded processors. Those of 1006 and 1061 met a refusal, which may be the fix.
  Run alone on the last fixes, those of 1002 and 1070 passed.
- **An upgrade from 34c37f7a under load,** sealed and unsealed, lost, repeated and reordered none of 1,229 messages. Data, folders and backups of 085e5acd and 34c37f7a opened whole, but the sealed backup has no verdict. Of 2100203, only the conversations were tried, and opened whole.
- **34c37f7a's examples** pass unchanged, and `make demo` starts and serves its links.
- **`make test`** failed `TestShortForms/flood` on three shared processors, for no known cause. At e91e55cf, on 32, it failed `TestRuns/sites_and_leaders`: 1703.

## Not yet done

- **No full-size scenario has run since the cell's rules changed,** nor have ten of the record's eleven plain shapes, all of `make check`, `make plants`, `make known-bugs` or `make test-races`. What those fixes cost in speed is not measured.
- CI runs no shape of the record, and the check is still unsealed. Nobody has shown that the judges fail 34c37f7a on its worst bugs.
- `TestWhoMayReadAtADesk`, the model with a desk, devices and restores, **fails on seed 0.** It is in `make known-bugs`, unmarked, and stops that. There is no property test of the terminal's lines.
- No tester ran 1661, 1671, 1123, 1246, 1451, 1305's race, 1523, 1621, 1623, 1624, 642, 236, 507, K65, K88, K91, K104 or K114.
- Second readers found these less strict: the tests of 1115 to 1119 and 1247, which wait 60 s where the marked ones waited 8; 1406's; the set-up of `TestARestartThatCutsAConnectionWhichHadEndedSparesTheSession`; and `TestTheGuide`, which takes an exit of 3 from a guest.
- Nobody has tried to refute the arguments for K51, K52, K81, K92, 220, 1602 or 1606.
- The last tester reached no verdict on 1332 or 1336, and did not run 1334. The last changes for 1045 and 1322 have tests, but no tester ran them.
- The fixes of 1626 and 1683 were not tried beside 34c37f7a's tools. Five of the slow marked tests, those of K7, K24, 1024, 1459 and 1602, have run only once.
- No tester ran 1015, 1018, 1019, 1056, 1110, 1201, 1209, 1262 to 1264 or 1266 to 1269.
- Most older bugs, and some of the new, have no marked test. [The known issues](../docs/known-issues.md) say which.
- The table of acts against restores is unsealed only, and has three kinds of restore.
- The scripts of 1014 and 1028 ran out of time, with no verdict. Those of 1012 and 1013 pass only when they name a version.
- No tester ran 1221, 1231, 260, 1044, 1068 to 1072, 1087, 1100, most of 1093 to 1109, 1245, 1249 to 1251, 1352, 1361, 1421, 1422 or 1461.
- Second readers found these tests less strict than before: the record's P28 (1459) and its `seal-stored`; the check of a waiting reply in `TestAnEarlierReleasesBackupKeepsAChoiceOfALaterConversation`; 1254's; 1335's; and ten that waited 20 s while marked, and now wait 60.
- The causes of 005, 094 and K178 are still not proved.

## Leads that nobody has followed

- A broken link and a very old disk once stopped a cell for 77 s. A cell of two releases once had no witness 70 s after a desk went deaf, so a crash stopped it.
- With no history, a script's return and `/erase` once printed ten replies that the codename then brought back. A copy of a folder from a backup's time got waiting replies in spite of that choice.
- The form for a restriction may drop a colleague whose key was replaced.
- A memo that is both written and lost after a backup leaves no gap. A restore may void a fresh start that was made on the day of a voiding.
- A `chat` whose folder a second had opened once showed nothing for a typed message for 120 s.
- An earlier release's backup may keep a stale checksum in the list of deleted parts, while it adds lost memos.
- The part that K2's fix frees shows to editors as a deleted document, which nobody deleted.
- A nearly full disk resets streams. A late promotion can undo a demotion. A pipe may exit with over 256 replies unopened.
- An isolated cell may serve a team's former member. Versions count `unavailable` entries as seen. Deleting one document takes a version from before it was whole.
- A voiding is confirmed while its retired cell is down. A restored desk that starts once on the wrong bucket may withhold histories for good.
- Going back to 34c37f7a's enrolling program may drop dormant teams. Widening a restriction that the safe signed may need no version.
- In an ended session, `--no-history`, `/reconnect` and `/erase` drop the choice, with a warning. A third reply during a slow send may drop the second.
- `seal-stored` once gave no answer for two minutes in a cell of two releases. It fails for good on a lost audit bundle that no backup has.
- A converted conversation with no history once took `/to 0` after another device had chosen a team.
- A second hand-over can pass a revived team by. Losing a head and its spare forgets the team.
- `lacksACell` compares counts, so a retired cell's ratchet could hide a missing one. An export's ticket lasts as long as its sign-in.
