# 376: a new cell with a retired one's number deleted nothing from the bucket

**Found by** a tester of the operator's tools, on the real programs.

**How it showed.** Cell 1 was retired, and a new cell 1 added on another machine. What editors deleted stayed in the bucket, and `/healthz` spoke of a restore.

**The cause.** The retired cell kept its tenancy, so the new one was a guest.

**The fix.** A cell that retires repeats its tenancy in `mark-N-retired/0`. A cluster that has never had an archive takes such a tenancy. To delete the tenancy would not do: the retired desks run on, and would write it again.

**The test** is `TestANewCellHasTheTenancyOfARetiredOneWithItsNumber`.

**The cost.** A cell cannot retire while the bucket is down.

**What is left.** A cell that is forgotten cannot say so, and only the operator knows that it is gone. Its successor needs `take-over`, as the manual and `/healthz` now say.
