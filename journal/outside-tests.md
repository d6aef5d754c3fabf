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

The earlier record's verdicts were 50 held, several only in part, 27 broken and 70 not tested. Six storms of faults lost nothing that was confirmed.
The later one's were 79 held, many only in part, 7 broken and 61 not tested; it did not run the scripts of known bugs. Its four storms lost nothing but what restores and deletions take.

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

Many of the regressions showed only with two releases side by side, or on data that the earlier one had stored. No fix had been tried so before it landed. **That belongs in the fix, and not only in its test.**

1321, 1354, 1453, 1454, 1459 and 1561 came with fixes, and stand. The bugs that they replaced were worse.

The fixes also took the page's download 19 kB past its bound. The bound was kept, and packages that do little of a browser's work are now compiled without inlining, which saves 112 kB. The page's speed was not measured again.

## Not yet done

- The last tester reached no verdict on 1332 or 1336, and did not run 1334. The last changes for 1045 and 1322 have tests, but no tester ran them.
- `newsday` at full size and `make demo` were not run on this code.
- No tester ran 1015, 1018, 1019, 1056, 1110, 1201, 1209, 1262 to 1264 or 1266 to 1269.
- Most older bugs, and some of the new, have no marked test. [The known issues](../docs/known-issues.md) say which.
- The seeded model of who may read has no desk, device or restore, and has not been tried with the fixes taken out. There is no property test of the terminal's lines.
- The table of acts against restores is unsealed only, and has three kinds of restore.
- **The record and the check have not been run since the fixes for C2 and C5,** which changed their judges. The record may also object to the part that K2's fix shreds, and to a 202.
- A cell of two releases has since been run only briefly, and showed 1561 and 1562. Those fixes added keys, records and calls with no new level. `finish-upgrade` so says nothing of desks that are still at 34c37f7a.
- The scripts of 1014 and 1028 ran out of time, with no verdict. Those of 1012 and 1013 pass only when they name a version.
- No tester ran 1221, 1231, 260, 1044, 1068 to 1072, 1087, 1100, most of 1093 to 1109, 1245, 1249 to 1251, 1352, 1361, 1421, 1422 or 1461.
- Second readers found these tests less strict than before: the record's P28 (1459) and its `seal-stored`; the check of a waiting reply in `TestAnEarlierReleasesBackupKeepsAChoiceOfALaterConversation`; 1254's; 1335's; and ten that waited 20 s while marked, and now wait 60.
- The store is unchanged, so 1305's rule for pledges, which changes a protocol, has yet to land.
- The causes of 005, 094 and K178 are still not proved.
- Of the refused work's seeds, record 8141 still fails. 10024 and 10111 have no verdict, and 10112, 10113, 10120 and 10122 were not run. Record 10020 and check 60009 held.

## Leads that nobody has followed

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
