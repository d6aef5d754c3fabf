# 1279: the record calls a left device untold too soon

**Found by** record 10002 `cells-upgrade` on 34c37f7a, in [the refused work](../refused-work.md).

**How it showed.** It failed a device 16 s after the desks were well.

**The cause.** Such a device asks every 90 s, and the record waits only until the rest has drained.

**Not mended.** The refused work had `drain` wait up to 100 s for those devices. It was not taken, since that is more patient than before. See 236.

**The test.** That seed, by timing.
