# 2961: after a takeover onto shelves that had gone back, replies waited over 100 s

**Found by** the independent check, [seed 80151](../last-check-and-scripts.md).

**Cause.** The owner was cut off while its heirs' shelves went back. They found no block, and their next save gave up the bequest. When the owner returned with the whole row, no block of it might be used.

**Fix.** That of [3053](bug-3053-a-late-shelf.md): the bequest outlasts an heir that cannot find it, and the row is looked for again.

**Test.** `TestAReplyResumesWithinARoundTripOfALateShelf`, with up to three owners in turn. The check's seed 80151 passes, in both of two runs.

**Left.** If no shelf has the row any more, and some shelf keeps its name, nothing tells the source, and the bound is the untold one. [A signal for that](../lost-sites-tail.md#a-signal-for-lost-rows) was worked through, and not built.
