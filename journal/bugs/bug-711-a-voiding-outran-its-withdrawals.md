# 711: a voiding could leave the newsroom with part of a cancelled document

This was the rest of [770](bug-770-a-cancellation-after-a-reconnection.md).

**How it showed.** In a test, a newsroom saved a voiding, and took six seconds to answer the withdrawals that had the four turns. `Void` returned first, and the fifth never went. The source's program erases its folder then.
With a real newsroom it was not seen in eight runs with no loss, nor in six at 10% a hop.

**Cause.** After the voiding was saved, the cancellations had only the three seconds of the farewell.

**Fix.** `Void` waits until the newsroom has heard of them all, for up to a minute.

**Test.** `TestVoidingWaitsForTheWithdrawalsThatHaveNoTurnYet`, which fails without it.

**Cost.** With documents on their way, the folder is erased a round trip or two later. If the network fails just after the voiding is saved, it is erased a minute later, and the newsroom may keep what it had.

**What lost.** To write the voiding last, or to wait with no limit. Either would let a stalled upload keep a source in danger from voiding, or from erasing.

**Attacked** on the real programs, with no loss. Sources voided with no documents, with two on their way, and with eight, of which four had been cut off by a reconnection.
Each took 3.7 to 6.0 s, the folders were empty, and the desk had deleted every sending. The test fails without the fix.

**Found by** a tester of the fix for 770, by reading.
