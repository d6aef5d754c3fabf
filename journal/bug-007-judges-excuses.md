# 007: the judge excused what hid three bugs, and nothing ran the fuzzers

**How it showed.** Seeds passed in which 101, 208 and 408 had happened. The fuzzers found 301 in seconds, and no target ran them.

**The causes, and the fixes.**

| it let pass | now |
| --- | --- |
| any failed session on a machine whose folder had ever been wiped or put back | only a session that was itself seen on an earlier disk |
| a failure that `Open` returned, which was not recorded | it is a failed session, if the folder was new |
| any failure of an unanswered source on a full line | only one that the service ended |
| a sound disk that was called damaged for an I/O error | a finding |
| every warning | a failed save or handler whose cause is no outage is a finding, as are a session that cannot be loaded, a caught panic, and an archive that is said to change bytes |
| every crash from a full disk until the next fault | only those of a program that has met the full disk |

Storms met few arrivals or returns, so seeds 5001 to 5010 and 7001 to 7005 cross them. `make fuzz` runs every target, and `make check` ends with it.

**The tests** are `TestOnlyItsOwnOldFolderExcusesAFailedSession` and `TestAWarningThatNoFaultExplainsIsAFinding`. Before 207 and 408 were mended,
the new judge failed seed 7001 for the first, and 1031 and 5007 for the second.

**The cost.** `make check` has 15 more seeds, and some six minutes of fuzzing on 32 cores.

**What it still excuses** is listed in [the check's guide](../check/README.md#what-the-judge-excuses). Nothing that a passer-by was told is judged.
