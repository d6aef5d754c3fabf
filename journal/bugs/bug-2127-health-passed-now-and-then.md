# 2127: With every archive slow, /healthz passed now and then

**Found by** an earlier outside check.

**How it showed.** Health flickered while a restore would have lost over two seconds.

**Cause.** The lag was judged afresh at each beat, and each late confirmation cleared it.

**Fix.** Only a beat that is stored within a second counts: see [the log's lag](../the-logs-lag.md).

**Test.** `TestHealthIsSteadyWhateverTheArchivesTake`.

**Cost.** Health fails steadily with an archive that takes over a second to store.
