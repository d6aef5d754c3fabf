# 079: a quiet session's blocks did not reach every shelf

**How it showed.** `TestAQuietSessionsBlocksOutliveEveryShelf` gave up waiting for "the row on every shelf", in one of three runs of the suite on a quiet machine.
It did not fail again in 306 runs alone. But in one of the 39 that printed their counts, the node that had been emptied kept 24 places of a row for good, where the others had 30.

**Cause.** The system was wrong, in two ways. That either is what failed that run is likely, and not proved.

- A shelf takes changes from the moment that it opens, and noted what it had only later, once the node had a view. A change that came between made its row look up to date, so the rest of the row was never fetched.
- A node asked each other node once. If that call took two seconds, it never caught up.

**Fix.** The shelf notes what it has before it takes any change. A node that fails to answer is asked again, for eight minutes.

**Tests.** `TestAChangeThatComesBeforeANodeRunsHidesNoEarlierOne` and `TestANodeCatchesUpThoughItsFirstCallsFail` both fail without it. The first test is as it was, and its mark is off.

**Cost.** None measured. A change that a running node misses is still fetched only when its session is loaded there.

**Found by** the project's own tests, run as a whole.
