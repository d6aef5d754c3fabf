# 1203: every editor could fetch a document that an earlier source sent to one team

**Found by** the second outside test of the clients.

**How it showed.** An editor outside the team downloaded it at the desk.

**Cause.** All editors keep a conversation from before sealing, and the desk checked only the conversation.

**Fix.** In such a conversation the desk reads the team from the document's own header, so stored documents are covered too. Once the team has no member, the document goes to those to whom the conversation is restricted, as after the safe's hand-over.

**Test.** `TestAnEarlierSourcesDocumentIsKeptToItsTeam`.

**Cost.** The other editors still see that entries come, and their sizes.

**What lost.** Giving the whole conversation to the team takes their history from the editors who had it.
