# 3403: a true `wick cluster proceed` cleared the lease again after a later restore

**Found by** the outside test of the lease and the cold start.

**How it showed.** A cell that was started by the command was cut off and restored within the minute. It heard the authorities again, and confirmed some 200 replies.

**The cause.** A node kept the word for a minute, and cleared its lease by it after every break. But "no restore has replaced the cell" can cease to be true.

**The fix.** No node keeps that word. The running command asks the leader which stretch of hearing it is in, and vouches for that one. It returns once the leader can confirm. Removing the exception altogether would leave a cell that has lost every archive unable to confirm, whatever its operator knows.

**The tests.** `TestAnOperatorsWordOutlastsNoBreak`, and the plant "a desk keeps an operator's word for later" in `model/lease_test.go`.

**The cost.** With no archive, the command fails unless most authorities are heard within its minute.
