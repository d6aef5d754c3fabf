# 3034: `End` and `WaitSent` returned nil for a message that never arrived

**Found by** the outside test of the clients.

**How it showed.** A message was written offline, and held back at the return, since another device had written. Both calls gave nil.

**The cause.** They asked whether anything waits. What is held back, declined, damaged or lost in a restore waits no more.

**The fix.** They give `ErrMissing` while an entry that was written on this device is missing, and is neither sent again nor cancelled. `End` then leaves the session open.

**The test.** `TestAMessageThatIsHeldBackIsNotCalledSent`.

**The cost.** A program that goes on after a declined document must cancel it, or expect that error. The call reads each entry's record once.
