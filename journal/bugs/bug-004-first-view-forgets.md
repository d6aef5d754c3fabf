# 004: the first view after a restart could lack a revocation

**How it showed.** `TestARevocationAndARetirementOutliveRestarts` failed one run in forty. The test was right, and stands as it was.

**The cause.** A view takes two authorities, so the third may never save a revocation. After a restart its first opinion made a majority with one other, before it had heard that one.

**The fix.** A starting authority sends its opinions only to the other authorities, until it has heard a majority and has signed every charter and retirement that they show, or for 10 s. It takes a retirement only from a majority, since one liar could otherwise retire a cell.

**The test.** `TestAnAuthorityThatMissedARevocationGivesNoViewWithoutIt`. The old test then passed 40 runs of 40 under the race detector, at a load of 50 to 130.

**The cost.** An authority that can hear no other, or differs from the only other on a retirement, speaks 10 s late. If it then lacks a charter, the service waits: see 310.

**Found by** the outside review of 2100203, where it looked at the project's own admissions.
