# 1272: a restarted gateway passes its limit on memory

**Found by** a whole run of `crowd` on 34c37f7a, in [the refused work](../refused-work.md).

**How it showed.** It took 553 MiB of the 512 allowed. The others took 412 at most. In a quarter of `crowd-dozing` it was 564.

**The cause.** TLS keeps buffers of several times a link's longest record. Each directory for a new link grew a buffer that was never lent again. And garbage was allowed on top of a large heap.

**The mend.** Shorter records, a buffer borrowed by the frame's length, and less garbage: see [a million sessions](../a-million.md#what-was-mended-first).
In the whole of `crowd-dozing` the restarted gateway took 347 MiB, and the largest 462. `crowd` itself was not run again.

**The tests.** `TestASourcesLinkKeepsLittleMemoryAfterABurst` and `TestADirectoryForAStrangerReusesItsBuffer`, which both failed before.
