# 1282: the record wants a sealed conversation with only a restriction in the inbox

**Found by** record 10100 `sealed+files+teams`, in [the refused work](../refused-work.md).

**How it showed.** The last listing had it as silent, as an unsealed one is.

**The cause.** `lastListing` goes by the length, which counts audiences and shares.

**Not mended.** The refused work asked for an entry of another kind. It was not taken: the failed record is gone, so nothing here could show that the change is right.

**The test.** That seed, by timing.
