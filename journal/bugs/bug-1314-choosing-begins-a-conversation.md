# Bug 1314: choosing a team began a conversation

**Found by** the test of the source's fixes.

**How it showed.** After a deletion, `/reconnect` and `/to` made the codename work again, with nothing sent.

**Cause.** Beginning again forgets the team. So that it would not forget the new choice too, choosing began again first.

**Fix.** A choice that is made while the conversation is denied is kept apart, as `NextTeam`, and applied once there is a conversation. If a restore brings back one with other readers, the source must name those.

**Test.** `TestChoosingATeamBeginsNoConversation` and `TestARestoreDoesNotWidenTheTeamChosenAfterADeletion`.

**Cost.** One more field in the source's folder. A team that was named before the device heard of the deletion was for the old conversation, and is asked for again.
