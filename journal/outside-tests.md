# The outside tests

Each pass was made on the real programs, by a tester who had written none of the code. The table shows whether the mending converges. **So far it does not:** every pass has found something new.

| code | part | lost | hole | wrong | stall or other | bugs |
| --- | --- | --- | --- | --- | --- | --- |
| 34c37f7a | the first tests, of every part | 17 | 26 | 42 | 40 | 1001 to 1125 |
| 34c37f7a | clients and connectors | 3 | 5 | 5 | 0 | 1201 to 1213 |
| 34c37f7a | the operator's tools | 6 | 6 | 2 | 0 | 1221 to 1234 |
| 34c37f7a | the record, against every promise | 3 | 2 | 6 | 3 | 1241 to 1254 |

That record's verdicts were 50 held, several only in part, 27 broken and 70 not tested. Six storms of faults lost nothing that was confirmed.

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

Many of the regressions showed only with two releases side by side, or on data that the earlier one had stored. No fix had been tried so before it landed. **That belongs in the fix, and not only in its test.**

1321, 1351, 1354 and 1361 are regressions that stand. The bugs that they replaced were worse.

The fixes also took the page's download 19 kB past its bound. The bound was kept, and packages that do little of a browser's work are now compiled without inlining, which saves 112 kB. The page's speed was not measured again.

## Not yet done

- The last tester reached no verdict on 1332 or 1336, and did not run 1334. The last changes for 1045 and 1322 have tests, but no tester ran them.
- `newsday` at full size and `make demo` were not run on this code.
- No tester ran 1015, 1018, 1019, 1056, 1110, 1201, 1209, 1262 to 1264 or 1266 to 1269.
- Most older bugs, and some of the new, have no marked test. [The known issues](../docs/known-issues.md) say which.
- There is no seeded model of who may read, and no property test of the terminal's lines.
- The causes of 005, 094 and K178 are still not proved.
- Of the refused work's seeds, record 8141 still fails. 10024 and 10111 have no verdict, and 10112, 10113, 10120 and 10122 were not run. Record 10020 and check 60009 held.

## Leads that nobody has followed

- `Delivery` says *saved* of a stream that was never opened. A nearly full disk resets streams. A late promotion can undo a demotion.
- Stale copies may take `wick key cells` back, and `--rehearse` may restore live cells that are empty.
- A pipe may exit with over 256 replies unopened. Choosing a team lifts an earlier restriction.
- `seal-stored` once gave no answer for two minutes in a cell of two releases. It fails for good on a lost audit bundle that no backup has.
- A converted conversation with no history once took `/to 0` after another device had chosen a team.
- A second hand-over can pass a revived team by. Losing a head and its spare forgets the team.
- `lacksACell` compares counts, so a retired cell's ratchet could hide a missing one. An export's ticket lasts as long as its sign-in.
