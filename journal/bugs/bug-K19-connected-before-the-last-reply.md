# K19: a return says that it is connected before its last reply has come

**Found by** record 10120 `three`, in [the refused work](../refused-work.md).

**How it showed.** A return was killed and begun again. A reply from between the two tries came 3 s after the screen had said that it was connected. Nothing was lost.

**The cause.** Not proved. The second try may go on with the first one's session, whose history ended before that reply.

**Not mended.** The screen should say that it is fetching until it has caught up.

**The test.** That seed, by timing.

**Ended** by version 5 of the tip line: see [told](../told.md).
