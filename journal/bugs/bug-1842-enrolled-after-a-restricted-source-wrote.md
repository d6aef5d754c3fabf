# 1842: an editor enrolled after a restricted source wrote cannot open those messages

**Found by** the record, seed 41031, `sealing`. It broke P103.

**How it showed.** Times are in seconds. s11 was restricted to ann and cy at 67, before sealing. Sealing began with ann's key alone.
She enrolled cy, with the past, from 184.3 to 189.3. From 205.8 cy had `no_key` for entries 92 to 107, on each of the three desks.
The source sent those from 175.8 to 189.1. cy opened 108, sent at 190.7, and 0 to 91, which `seal-stored` sealed after the enrolment.
ann opened all. So did cy at 335.7, after the run's closing shares and answers from the safe. Nothing was lost.

**Cause.** Most likely the product: the source sealed to the readers who had keys, and enrolling with the past did not share
this restricted conversation with an editor who was already on its list. The times fit on both sides,
but nothing was reproduced. By reading, `shareConversations` skips a conversation with no audience entry, and a restriction from before sealing leaves none.

The judge's `mayLackKeys` excuses only an editor who was once off the list or lost a laptop, and cy was neither.

**Fix.** None. *Share the past* uses the same function, so it may take the safe to open them.

**Test.** None but that run. A small one would restrict a conversation to two editors, turn sealing on with one enrolled,
let the source write, enrol the other with the past, and have her read.

**Ended** by [one signed record](../one-signed-record.md).
