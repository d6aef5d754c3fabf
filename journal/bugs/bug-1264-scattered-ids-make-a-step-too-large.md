# 1264: scattered IDs make a step that fails for ever

**Found by** the half-hour's attack on 34c37f7a, in [the refused work](../refused-work.md).

**How it showed.** Desks logged 174 times that a step was too large, and tried it again to the end.

**The cause.** The list of a source's IDs was put again for every eight messages whose IDs did not follow each other. One step then put 10 MB, where 5 are allowed.

**The fix.** The list is put once in a step.

**The test.** `TestMessagesWithScatteredIDsFitOneStep`. The attack was not run again.

**The cost.** None.
