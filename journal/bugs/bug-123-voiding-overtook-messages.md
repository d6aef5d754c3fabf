# 123: voiding overtook messages, and erased them

**How it showed.** `Void` gave nil and erased the folder, and the newsroom had 1,281 of 2,000 lines.

**The cause.** The choice was written as soon as there was room, ahead of messages that waited in the history.

**The fix.** It is written after the last of them, and from then on a message or a document is refused (`ErrVoid`).

**The tests.** `TestVoidingOvertakesNoMessage` and `TestNoMessageIsTakenBehindAVoiding`. The first case now passes.

**The cost.** Voiding waits for every message. A first form of the test, with 520 messages, passed without the fix: the few that were overtaken still arrived in time.

**Found by** the outside review of 2100203, where it looked at the source's side.
