# Bug 411: a cell that was down stopped expiry in the others

**How it showed.** One sweep never returned, so no later one began.

**Cause.** Redacting the audit log asked about the other cell's conversation with no deadline.

**Fix.** It waits ten seconds, and gives up the redaction at the first that fails.

**Test.** `TestACellThatIsDownIsNotNoNewsAndStopsNoSweep`.

**Cost.** None. Redaction still waits for that cell, as documented.

**Found by** the outside review of 2100203, where it looked at the newsroom.
