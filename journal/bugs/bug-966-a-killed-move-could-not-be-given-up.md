# 966: nothing said how to give up a move that was killed

**How it showed.** A move's last run was killed, and the new bucket never answered again. The old one stayed closed, so no document could be read. The desk said only to run `move` until it ends, which it could not.

**The cause.** A run that fails opens the old archive again, and one that is killed cannot. The next failed before it came to that.

**The fix.** Any other file in the mark's place already opened it. The desk's log, the failing `move` and the manual now say so.

**What lost.** Opening it whenever the new one is down. The killed run may have given that its mark, and desks may be using it: only the operator knows.

**The test** is `TestAMoveThatWasKilledSaysHowToGiveItUp`. There is no cost.

**Found by** a tester of the operator's tools, by reading. A second tester showed it on the real programs.
