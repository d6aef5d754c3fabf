# K47: a restriction from before sealing did not bind its source

**Found by** reading the manual.

**How it showed.** A source who came back sealed to all editors, until one of them signed the restriction.

**Cause.** Nobody can sign an audience for a source that has no key yet.

**Fix.** The device's introduction asks, and the desk answers with the named editors' keys, in a new frame of version 4. The device seals nothing until then. It uses the answer only while there is no signed audience, and only for recipients, so a desk can only narrow the readers.

**Test.** `TestARestrictionFromBeforeSealingBindsItsSource`, `TestADeviceFromBeforeSealingWaitsForTheRestriction` and `TestADesksRestrictionDoesNotUndoAChosenTeam`.

**Cost.** In a conversation from before sealing, each run's first message waits for a round trip, or for about three at a desk of the earlier release. Both ends must be upgraded. If none of the named editors is enrolled yet, only the safe opens the message.

**What lost.** Having `seal-stored` fail until each restriction is signed: the signed entry still has no wrap for the source. Forcing a return: that cuts uploads off, and asks for the team.
