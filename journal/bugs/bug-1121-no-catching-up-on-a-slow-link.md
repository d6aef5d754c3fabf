# 1121: an editor's program never caught up on a slow link

**Found by** the outside test of other inputs.

**How it showed.** At 1.5 Mbit/s, with 5 MB to fetch, it began the same answer again and again.

**Cause.** One limit of 22 s covered a desk's work and the carrying of its answer, which can have 6 MB.

**Fix.** The limit begins again with each 8 KiB that comes. That holds for every call, and with a desk of any release.

**Test.** `TestALongAnswerComesOverASlowLinkButATrickleEnds`, and the slow `TestAProgramCatchesUpOverASlowLink`.

**Cost.** A desk that sends 400 bytes a second is no longer left for another.

**What lost.** Smaller answers: any size is too great for some link, and every desk would need upgrading first.
