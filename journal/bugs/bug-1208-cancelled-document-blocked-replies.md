# 1208: a team could not answer a source whose only entry was a cancelled document

**Found by** the second outside test of the clients.

**How it showed.** Every reply got a 409.

**Cause.** No signed entry was left to fix the team, and the program would not guess.

**Fix.** If all that the source sent is deleted, the program takes the desk's one team. That can only narrow the readers.

**Test.** `TestATeamAnswersASourceWhoseOnlyDocumentWasCancelled`.

**Cost.** None.
