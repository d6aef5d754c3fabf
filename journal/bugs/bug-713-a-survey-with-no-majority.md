# 713: a desk with no majority gave a survey as if it were current

**How it showed.** Two of a cell's three desks were paused. `survey` on the third exited with 0, and gave no warning. Had it been cut off instead, the others could have taken a whole flood that it did not count.

**Cause.** A survey reads only the node's own catalogue.

**Fix.** Each cell first checks that it has a majority. One that has none is named as not answering.

**Test.** `TestADeskWithNoMajorityGivesNoSurvey`, which fails without it.

**Cost.** One read in each cell, and no survey while any cell has no majority.

**Found by** a tester of the fix for 965, on the real programs.

**Attacked** on the real programs, with two cells of three desks (one run). With one desk paused, the survey was given. With two, it failed after 20 s and named that cell, both from its own last desk and from the other cell. It was given again once they woke.
