# 005: four tests of cells and seats each failed once on a busy machine

What was found of them, and what was not, is told with [413](bug-413-neither-in-nor-refused.md).

The two tests of cells were run again under the race detector, five times each, on two threads of a machine with a load of 55 to 105. They took 24 to 31 s and 10 to 14 s, and once more passed at a load of about 200.
Each has one limit of two minutes for all its steps and its nodes' starts, so a machine four times slower fails the first with no stall. That is the likely cause, and is not proved. The limits were left alone.

**Found by** the outside review of 2100203, where it looked at the project's own admissions and faults.
