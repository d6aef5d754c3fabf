# 1672: a clean restart just after another desk's disk hangs stops the cell

**Mended** by [absence notes](../absence-notes.md), in a cell that has an archive: `TestANodeRestartsTheMomentAfterTheDiskOfAnotherHangs`. The rest is from before that.

**This is open.** It is what is left of [1116](bug-1116-a-hung-disk-and-a-restart.md), and 34c37f7a has it too.

**How it showed.** One desk's disk hung, and within about 3 s another was stopped cleanly and started. Nothing was committed in the 120 s that were watched, whether the hung desk led or followed.
With the restart 8 s after the hang, the cell served in 5 s. No confirmed write was lost.

**Cause.** `findWitness` waits only for fresh signs, and those say that a disk is sick only after `sickAfter`. So the node that stops finds nobody absent, and no witness is made.
The hung desk gives no report, so there is no cold start either.

**Fix.** None was tried. That of [1671](bug-1671-a-pledge-to-a-sick-desk.md) only refuses pledges, and here one is lacking.
A node that stops could wait until each other node has either made a trial sync since, or is sick. Signs do not yet say the first.

**Test.** There is none yet.

**Found by** the test of the fixes to the cell.
