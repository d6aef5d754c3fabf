# 360: with no charter elected, a thief's report could retire a cell

It was mended with [310](bug-310-one-liar-undoes-a-charter.md), which has its cause, mend, test and cost.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
