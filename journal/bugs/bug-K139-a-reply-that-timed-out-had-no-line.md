# K139: a reply whose request timed out had a line in the audit log only if it was saved

**Found by** an earlier check of the promises (P57).

**Cause.** A message's line goes in the message's own commit. A failure adds a copy with its outcome, but that was left out after a timeout, to spare a desk that is overloaded.

**Tried, and taken back.** The line was written as for any action, with the outcome `unknown`. That is one more commit for each reply that times out, and up to 2 s before its error. Replies time out when a cell is overloaded, and an overload that feeds itself (3044) is the worse bug. It was not measured. Try it again once the work that waits is bounded.

**Test.** `TestAReplyThatIsCutShortHasItsLineInTheAuditLog`, which is expected to fail.
