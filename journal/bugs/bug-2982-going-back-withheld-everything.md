# 2982: going back withheld every history and reply, though the log had every choice

**Found by** the review of the known issues.

**How it showed.** After `restore --go-back` no codename brought back its history, and confirmed replies that waited were never sent.

**Cause.** The log was only claimed, and never read.

**Fix.** The restore reads the log as any other does, and gives the backup its choices: see [the design](../going-back.md).

**Test.** `TestGoingBackKeepsWhatWasTakenAwayButForWhatIsNamed`, `TestGoingBackDeletesNothingThatTheLogLostInAnotherWay`.

**Cost.** Going back reads the whole log, and holds the backup and the log's records in memory.
