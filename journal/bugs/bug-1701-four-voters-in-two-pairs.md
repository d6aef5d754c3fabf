# 1701: four voters stop after two broken links and a restart

**Mended** by [absence notes](../absence-notes.md), in a cell that has an archive: `TestOneOfFourRestartsWhileTwoLinksAreBroken`. The rest is from before that.

**Found by** the model of the cell's waits.

**Cause.** The node that restarts cannot see every log: see [cell-waits](../cell-waits.md).

**Open.** No fix has been tried, and it has no marked test.
