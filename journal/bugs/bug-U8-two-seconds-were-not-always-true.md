# U8: The manual promised two seconds, and 2.17 were lost when a leader died first

**Found by** a reading of the documents against the outside check.

**How it showed.** The manual's bound had no exception for an election.

**Cause.** No beat is stored while no node leads, and followers allowed that for 15 s.

**Fix.** The bound holds whenever /healthz passes, and the manual says just that. See [the log's lag](../the-logs-lag.md).

**Test.** `TestWithNoTroubleARestoreLosesAtMostTwoSeconds`.

**Cost.** Health fails during a slow election.
