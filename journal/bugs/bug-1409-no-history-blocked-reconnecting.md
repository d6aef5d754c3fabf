# 1409: `--no-history` kept an ended session from reconnecting

**Found by** the third outside test of the clients.

**How it showed.** Each run said to reconnect, and ended before it read `/reconnect`.

**Cause.** Unlocking ended the program unless the newsroom saved the choice, which takes a session.

**Fix.** With no session, or no conversation at the newsroom, the program goes on. The choice is kept on the device, and goes before any message. A script waits for it, and fails unless it is saved. `WithholdHistory` stores the choice in a step of its own, since the error for an unknown conversation undid it.

**Tests.** `TestAnEndedSessionKeepsAChoiceOfNoHistoryAndNoScriptsVoiding` and `TestNoHistoryHoldsForAConversationThatBeginsAgain`.

**Cost.** None.
