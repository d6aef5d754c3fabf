# Keeping the tests steady

Many tests run a whole network in real time, and one that fails once in a hundred runs stops a change as surely as a bug. So the suite
was run on 32 cores that other work had loaded to between 200 and 600, and on two of those cores, and each failure was looked into.

| What failed | Why | What was done |
| --- | --- | --- |
| ten tests of the intake at once, and sixteen of the desk | Go runs as many tests at once as there are cores, so 32 networks shared about four cores | six at once; neither package has collapsed since |
| the lab's four runs, on two cores | the sources yield, and had opened no session by the end | one run for every two cores |
| `TestWhatIsDeletedLeavesEveryDisk` | a bug: the backlog was counted in files ([deleting](deleting.md)) | mended |
| `TestRateLimit` | its flood waited for each honest reply, so on a slow machine it never reached the limit | the flood keeps ahead of the limit |
| the script of `wick ping` | a network counted as started once one gateway gave the whole view | it waits for each |
| `TestThroughAnHTTPProxyNothingInTheClearNamesWick`, once in 72 on two crowded cores | a bug: `wick ping` gave up on a gateway's first view, which may lack a layer | it waits for a path; the test is unchanged |
| the browser's upload, once, at a load of 50 | probably all 3 MB had arrived before the source was killed: in seven trials up to 1.6 MB had | 12 MB, and a failure says which it was |
| the lab's `many hosts`, once | the intake did not come back, and its log went with the test's folder | a failed run prints its logs |

That last build still had a panic at a lone node's restart, which ended another of its tests too, and would explain it. With that mended it passed over 80 times.

**Wrong guesses.** We took `TestRateLimit` for shedding. The counters showed no packet shed, and none refused: the relay had unwrapped 360 a second, and
the limit is 800. Flooding faster then did cause shedding. So the flood now names a key that does not exist, which costs the relay nothing.

**What is left.** At a load of 300 or more, tests that rest on the system's own limits of time still fail now and then: a desk's request has 20 s, a change
of a cluster's members 10 s, and a hello waits 4 s for a seat. `TestRestartsWithNoAuthority` failed once, for no reason that was found,
and then passed 96 times.

**Keys that last 4 s.** `TestKeysRotateWithAnOverlap` failed twice under load, with a packet refused for its key. It had 3.2 s in which to send that packet. It passed 72 times at a load of 80 to 150,
and failed in just that way in two runs of three when its process was stopped for 4 s: the key had rightly expired. It now fails if a key is refused *before* its expiry, and has another round only if
one was refused after (d2aa775). Stopped in the same way it passed 13 times of 14; in the other, a node's packets were also dropped for their route, as when one leaves the view. Keys erased an epoch early, or an epoch late, both fail it.

`TestRecordsAreReadFromAnotherCell` and `TestCallsAcrossCellsSurviveFaults` have two minutes for all their steps. With nine such tests under the race detector on two busy cores, both ran out of it every time, at no one step.
Each passed six times at a load of 350, and three while paused for seconds at a time, and the shared connection outlived 233 rounds of cuts. So we put those failures down to starvation, and changed neither.
`TestSourcesFillEveryCellBeforeAnyIsRefused` failed there too, and [was right](pressure.md#what-we-got-wrong).

**Strictness.** Bugs were planted again wherever a test had been changed. One went unnoticed: when the store's tests were split, none was left that
held a shard's commits to the cap. There is one again.

## On a virtual machine whose host is busy

The host took 30 to 60% of the time of 32 processors. Each of three runs of the suite then failed somewhere else.

| What failed | Why | What was done |
| --- | --- | --- |
| `budgets`, twice, and at 34c37f7a too | Its control had a minute to put 24 MiB in the spool, and reached 19.5 and 21.7. That timed the machine, and not the defence. | The attack goes on while it gains, for up to ten minutes. Limits and controls are the same. A second reader found it as strict, but that it no longer happens to catch an intake that is merely slow. |
| `siege`, and three tests of `cmd/wick`, once each | Requests and calls between nodes ran out of time, beside the browsers and the simulations. `nice` does not help, since the host cannot see it. That this was the cause is not proved. | `make test` has three stages: the lab's heavy tests alone, then what computes and the browsers, and then the networks. No test changed. It takes longer. |
| `TestUpgradeWithAConversion`, once, on three shared processors | The source fell behind what it was given to type. | Nothing. |
| four tests of the intake, two of the gateway, and sign-ins at the desk, while a second run shared the machine | Waits ran out, and one shelf was dropped. On eight threads three desk tests spent 55 to 60 s in the kernel, and on four processors 13. | A package gets four threads and three tests at once, where it had eight and five. Those of the intake and the gateway then passed. |

Neither the race detector's way of clearing its memory nor `madvdontneed` changed that time in the kernel.
In that form the suite took an hour, and two tests failed.

| What failed | Why | What was done |
| --- | --- | --- |
| `TestTheLeadersLogStaysBoundedWhileAFollowerStalls`, and then 2 times of 8 alone | The test was wrong. It measured once, before a node had applied the last writes. After a slow start, a node also keeps for 30 s what the wiped one had missed. | It waits for the same bound. |
| `TestAStepOfTooManyRecordsSaysToSplitIt` | Its node lost the shard while it saved 45,000 records. The test takes 5 s without the race detector, 19 with it, and took 50 then. | It runs without the detector. That a starved node can so lose its shards is bug 1451. |
| `TestAnHeirLoadsSessionsWithRepliesOnTheirWayBeforeTheirTurn`, once on crowded processors | The test was wrong. A reply is recent for 20 s at most, and the handover came later. A pause of 50 s fails it too. | The replies go on being written until the handover. It then passes with that pause, and fails with the loading taken out. |

**Less runs under the race detector.** Twelve tests of the newsroom took 88 s of the processors with it, and 41 without, in about the same time. So fifteen packages whose tests each run a cell now run without it, four at once,
and with it only for their tests of things that happen together. All other packages still run with it, and many of those start cells too. That is a real loss: `make test-races` runs the rest, and should be run after any change to what goroutines share.
No test's limits, timing or workload changed. Keeping freed pages (`madvdontneed=0`) saved nothing; two threads in place of four nearly halved the time in the kernel.

A run in that form, while the host took two thirds of our time and other work shared the rest, failed eight tests. Five were sure failures of new changes, and one was [bug 1461](bugs/bug-1461-a-cut-end-is-confirmed.md).
`TestEveryAuthorityIsReplaced` ran out of its two minutes. `TestBlocksOutliveARestartOfTheWholeCell` dropped its blocks, as it had once before that day, probably since a starved relay was silent for 3 s (K88).
Neither cause is proved, and neither test changed. The networks' tests now have a stage of their own.

`TestRuns/sites_and_leaders` then failed with about eight cores left to us. Its five runs began together, and its sessions opened so late that no reply met the slow disks. On 32 cores they now go two at a time. The runs themselves are the same.
**That guess was wrong,** and so was the next, that the race detector was to blame. It is now marked as [bug 1571](bugs/bug-1571-slow-syncs-hold-replies.md).

The source's tests once hung in a sync. The test of 1069 had lost its mark, and with that its own process, and its disk then took over the syncs of every other test. Such tests have their own process again. Why that sync was never answered is not known.

The whole suite passed in this form at 71bab84d, in 39 minutes. The run before, at bfb9d507, failed the last two tests above and one whose memo had changed its form. The first is now marked, and the others then passed by themselves. The suite takes over 45 minutes on this host.
Nobody else has yet read those three changes.
That run also failed the store's `TestReplacingANode` and `TestCommitsAreSavedOnceAndInOrderWhileTheLeadMoves`. Other runs shared the machine, and each took five times as long as it then did alone, when both passed. What they printed was not kept.
Twelve copies on one processor fail both. The second mostly fails at its last `Swap`, whose outcome may rightly be unknown while the lead moves, so it now makes that write again.
The first runs out of time in the removal or the joining. With three copies on a processor it passed 48 runs of 48, and 51 of 51 on 34c37f7a, so its cause is not proved.

At e8f567e7, in a clean clone on a quiet machine, the suite took 35 minutes, and failed only `TestADocumentThatASalvageLosesWithItsEntryShowsAsLost`. Its log named the cause, [a race in the fix of 318](bugs/bug-318-restore-undoes-removals.md), which was undone.
The newsroom's tests and the desk's tests of restores then passed. The whole suite was not run again.
