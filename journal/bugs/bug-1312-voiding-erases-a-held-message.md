# Bug 1312: a voiding erased a message that awaited its team

**Found by** the test of the source's fixes.

**How it showed.** With no history: a message, `/reconnect`, `/void`. The folder was erased, and the message never arrived.

**Cause.** A voiding waited only for messages that go by themselves. One that is held back for the choice of team does not.

**Fix.** Such a message stops the voiding, whether that was asked for before the return or after it. The caller gets `ErrVoidingStopped`, and the screen says that the codename is not void until a team is chosen.

**Test.** `TestAVoidingErasesNoMessageThatAwaitsItsTeam` and `TestAVoidingStopsForAMessageThatIsHeldBack`.

**Cost.** The codename works until the source has chosen a team and voided again.

**What lost.** Neither was built. Sending the message unasked could widen its readers. A voiding that waits for the message would make the source send it to readers whom they did not mean, or keep the codename.
