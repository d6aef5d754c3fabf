# 1036: `/cancel` stops the wrong document

**Found by** the outside test of the clients. `/cancel Copy of budget.csv` stopped `budget.csv`, and the mistake arrived.

**Cause.** Each word of the line was tried as a name, as well as the whole.

**Fix.** All of the line is one name: as typed, or else without its quoting. The name is chosen among all documents, so one that has arrived is never passed over for a look-alike.

**Test.** `TestCancelNamesOneDocument`.

**Cost.** `/cancel a b` is refused, where it stopped one of the two.

**What was tried.** Nothing else.
