# A second reading of the tests that changed with level 7

The authors of the new mechanisms changed the tests and judges of those. Someone who wrote none of it read the changes from 5bf3af76 to e4f2e5ca. No shape of `record` was run for this.

## Changed tests

| | verdict |
| --- | --- |
| `record`: P50's partial page, and the wipes of a purge | As strict, to the new promise. A purge now excuses no tip. |
| `record`: P61 | Weaker: it had dropped conversations with only a label or a mark of reading. **Put back.** Nothing judges the list or the count of those set aside. |
| `record`: P42 | Weaker in the upgrade shapes alone. A left device on the earlier program is excused, and nothing checks that it is told that it is too old. |
| `record`: the upgrade | It goes with its mechanism. No other fault falls during a conversion, but the converter is killed. A 428 is tried again, and never judged. |
| `check`, the lab's attacks, the simulations of the authorities and the agent, `TestGoldenSession`, the browsers' tests | As strict, or more. |
| the fixtures | After a restore no version is compared, nor required to differ. One entry may be `verified` or `former`. Both are narrow. |
| `internal/lab/upgrade` | No test there runs an earlier commit's programs now: only `record`'s named shapes do. The rehearsal no longer raises the tip line's version. |
| `forward`, and 1045 | The same assertions. 1045's test now does what `Splice` does first. |
| 125, 157, `TestAForgottenStream…` | They hold the four outcomes, and so ask for something else. `WaitSaved` still succeeds for a source with no disk. A whole stream among 1,000 cut ones is *unknown*, and still not saved. |
| `TestAThinnedStockLastsThroughABurst` | It allows 8 sessions of 40 to starve. Four do, and all 40 without the rule, so it tells them apart. |
| the marked tests of 176, 220, 1016, 1602, 1605, 1802, K24, K29 and K74 | As strict, or more. K4's gave way to the tests of setting aside. |
| 1024's | It was deleted, and the safe was not. **Put back,** with the source writing before the new laptop is enrolled. It passes. |
| other deleted tests | By their names, they went with the code for mixed releases, conversion in a node, editions or lifted restrictions, or have successors. |

## Rows that left the known issues

**1022 and 1681 were narrowed, and are back.** [Their mend](one-signed-record.md#what-is-left) names what is left of each.
1055 ended by joining 1459. The limits of anonymity are in the threat model, and what was true of K1 and K145 is in docs/browser.md. K101 went with the rolling upgrade, unexplained.

## The rules for recovery

- **The outage bit singles nobody out.** No source reads it, a view's digest leaves it out, and it makes no edition.
- **It starts no rush.** Flipped every 0.7 s for 100 simulated sessions at 10% loss a hop, it cost 1% more blocks, and no wait.
- **Promises 1 and 2 hold across a handover.** 300 sessions, with stocks of 16 to 192, were saved and moved about every two seconds through three cuts of a site, at any point of a commit.

### 2021: a view that still showed an outage stalled replies

The view keeps the bit if two authorities stop during an outage. It does so for up to 12 minutes if one stops and another lies, since a last opinion counts for that long.
A desk then kept half of a stock even when its loops came back, and so sent nothing until the source's next probe.

| 100 seeds, from the relays' recovery | median | slowest |
| --- | --- | --- |
| no view shows the outage | 4.1 s | 6.6 s |
| the view goes on showing it | 15.7 s | 63 s |
| **and the loops free a sixth of the stock** | 4.1 s | 6.8 s |

The test is `TestLoopsResumeAReplyThoughTheViewStillShowsAnOutage`. After an outage of the gateways the loops show nothing, so such a view leaves the bound of a fault that nothing shows.
