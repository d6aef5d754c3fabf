# 3034: `End` and `WaitSent` returned nil for a message that never arrived

**Found by** the outside test of the clients.

**How it showed.** A message was written offline, and held back at the return, since another device had written. Both calls gave nil.

**The cause.** They asked whether anything waits. What is held back, declined or damaged waits no more.

**The fix.** They give `ErrMissing` while an entry that was written on this device has failed to arrive, and is neither sent again nor cancelled. The first try counted what had arrived and was lost later, too. Then a source whose conversation editors had deleted could never end another. `End` still ends the session.

**The test.** `TestAMessageThatIsHeldBackIsNotCalledSent`.

**The cost.** A program that goes on after a declined document must cancel it, or expect that error. The call reads each entry's record once.
