# 1272: a restarted gateway passes its limit on memory

**Found by** a whole run of `crowd` on 34c37f7a, in [the refused work](../refused-work.md).

**How it showed.** It took 553 MiB of the 512 allowed. The others took 412 at most.

**The cause.** Every source sends its stubs at once, into one map. TLS doubles its buffer when a read ends inside a second record, and a directory's buffer grows by pieces.

**Not mended.** The refused work reached 415 MiB, by tuning that was left out: a smaller map, one record for each read, a buffer reserved at once, and less garbage near the limit.

**The test.** None but the scenario.
