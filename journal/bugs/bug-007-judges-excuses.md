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

**A second reading** took out four more excuses.

| it let pass | now | test |
| --- | --- | --- |
| a missing key on a constant source's return, if another Dial or a kill came within 30 s | `Trace.Dialled` tells of each Dial, and any other missing key is a finding at once | `TestOnlyANewDialExcusesAMissingKey` |
| a return that was told of unavailable history while the bucket worked | a finding, if documents were owed all through that return | `TestOnlyAFailingBucketExcusesAGapInAReturnsHistory` |
| a late intake's stall, unless the plant also put off the probes | The limit is 18 s, and was 30. The plant is the fault alone again. | the plant `late-intake` |
| a first return that waited for a cell that was down, since its conversation was not yet "used" | No conversation is unused since [102](bug-102-empty-twins.md), so it is owed progress. | seed 1055 passes, and one of the shape of 2012 |

With the late intake's fault alone, chat stood still for 23 and 24 s in two runs. Without it, for 9 and 6 s, at a load of over 100 on 32 cores.

**The record** is now in the project, as [a second judge](../../record/README.md). It had to learn one thing that a mend had changed: a page that lacks some of the news leaves it unread (211).
At first the judge took either count after a page with unavailable entries, and so could not have seen 211 come back. The record now keeps which entries such a page showed, and the judge wants the one count that follows: `TestAPageThatLacksEntriesLeavesUnreadOnlyTheNewsAmongThem`.

**What the check still excuses** is listed in [the check's guide](../../check/README.md#what-the-judge-excuses). Nothing that a passer-by was told is judged.

**Found by** the outside review of 2100203, where it looked at faults and the project's own admissions.
