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
| the browser's upload, once, at a load of 50 | probably all 3 MB had arrived before the source was killed: in seven trials up to 1.6 MB had | 12 MB, and a failure says which it was |
| the lab's `many hosts`, once | the intake did not come back, and its log went with the test's folder | a failed run prints its logs |

That last build still had a panic at a lone node's restart, which ended another of its tests too, and would explain it. With that mended it passed over 80 times.

**Wrong guesses.** We took `TestRateLimit` for shedding. The counters showed no packet shed, and none refused: the relay had unwrapped 360 a second, and
the limit is 800. Flooding faster then did cause shedding. So the flood now names a key that does not exist, which costs the relay nothing.

**What is left.** At a load of 300 or more, tests that rest on the system's own limits of time still fail now and then: a desk's request has 20 s, a change
of a cluster's members 10 s, a hello waits 4 s for a seat, and the keys of `TestKeysRotateWithAnOverlap` last 4 s. `TestRestartsWithNoAuthority` failed once, for no reason that was found,
and then passed 96 times.

**Strictness.** Bugs were planted again wherever a test had been changed. One went unnoticed: when the store's tests were split, none was left that
held a shard's commits to the cap. There is one again.
