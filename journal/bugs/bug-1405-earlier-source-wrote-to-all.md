# 1405: a source from before sealing, whose team had ended, wrote to all editors unasked

**Found by** the third outside test of the clients.

**How it showed.** With no history, a new device sealed to all editors.

**Cause.** The desk named team 0 beside the ended team, and the device asked only if the list offered a team.

**Fix.** It also asks if the desk names more than one team.

**Test.** `TestASourceFromBeforeSealingIsAskedOnceItsTeamHasEnded`.

**Cost.** None.
