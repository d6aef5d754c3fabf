# K139: a reply whose request timed out had a line in the audit log only if it was saved

**Found by** an earlier check of the promises (P57).

**Cause.** A message's line goes in the message's own commit. A failure adds a copy with its outcome, but that was left out after a timeout, to spare a desk that is overloaded.

**Fix.** It is written as for any action, with the outcome `unknown`. If the message was saved after all, its own line wins.

**Test.** `TestAReplyThatIsCutShortHasItsLineInTheAuditLog`.

**Cost.** One small write for each such reply, for which the error may wait 2 s. A cell that can save nothing has neither the reply nor its line, and a reply that is refused as busy still has none.
