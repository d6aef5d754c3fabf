# 005: four tests of cells and seats each failed once on a busy machine

What was found of them, and what was not, is told with [413](bug-413-neither-in-nor-refused.md).

**Found by** the outside review of 2100203, where it looked at the project's own admissions and faults.
