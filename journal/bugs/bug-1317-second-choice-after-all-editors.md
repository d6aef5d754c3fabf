# Bug 1317: with no history, a conversation of all the editors took a team

**Found by** the test of the source's fixes.

**How it showed.** A second device chose one journalist. The other editors could not open what it sent, and the first device went on writing to all.

**Cause.** The desk did not name the teams of a conversation that every editor has.

**Fix.** That exception is gone.

**Test.** `TestAConversationOfAllTheEditorsTakesNoTeam`.

**Cost.** Whoever has a codename with no history can learn that its source has written, as they already could in a team's conversation.
