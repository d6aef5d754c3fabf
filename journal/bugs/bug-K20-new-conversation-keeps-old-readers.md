# Bug K20: a conversation that was begun again kept the old one's readers

**Found by** the record of the tip line under faults.

**How it showed.** After a restricted conversation was deleted, its source's next tip was closed to the editors who had been shut out, though it had no restriction.

**Cause.** A device kept its team and audience for good. The simulation excused the false alarm that followed (K186).

**Fix.** A device forgets both when it begins again, or is welcomed to a conversation that shares no entry with its own. It shows the new readers as soon as the old conversation is denied, and whoever wrote to a team must choose again. If a restore brings the old conversation back, its audience entries are judged again.

**Test.** `TestARestrictionGoesAndComesBackWithItsConversation`, `TestWhoeverWroteToATeamIsAskedOnBeginningAgain`, and `TestSimulatedSealingRaisesNoFalseAlarm` without its excuse.

**Cost.** A desk that lies about a deletion ends a restriction for what the source writes next. The source is shown that all is lost, and who reads now. A device that has had a conversation opens a return's entries only after the welcome.
