# K139: a reply whose request timed out had a line in the audit log only if it was saved

**Found by** an earlier check of the promises (P57).

**Cause.** A message's line goes in the message's own commit. A failure adds a copy with its outcome, but that was left out after a timeout, to spare a desk that is overloaded.

**Tried, and taken back.** The line was written as for any action. That is one more commit for each reply that times out, all at once, and up to 2 s before its error. Replies time out when a cell is overloaded, and an overload that feeds itself (3044) is the worse bug.

**Fix.** The line waits in the desk's memory, with the outcome `unknown`. Four are saved at a time, and each is tried until it is saved. So an overload gains at most four small commits under way, the error is not delayed, and the lines outlast an outage. If the message was saved after all, its own line says `done`, and that is what readers see.

**Test.** `TestAReplyThatIsCutShortHasItsLineInTheAuditLog`, and `TestRepliesThatAreCutShortInAnOutageHaveTheirLinesOnceItEnds`.

**Cost, and what is left.** Such a line may come late. It is lost if its desk stops first, or if 32,768 wait already, which the desk logs. That can only be the line of a reply that was not saved.
