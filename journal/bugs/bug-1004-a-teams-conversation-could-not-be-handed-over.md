# 1004: a team's restricted conversation could never be handed over

**Found by** the outside test of sealed newsrooms.

**How it showed.** Once its only editor was removed, every hand-over got a 404, so nobody could take it to the safe.

**Cause.** The desk made the change as the removed editor, to whom the team was closed.

**Fix.** A hand-over is a call of its own, held to the version in which the conversation was found stranded. The heir must be in the team while that has a member. See [one rule for who may read](../who-may-read.md).

**Test.** `TestATeamsConversationIsHandedOverWithinTheTeam`.

**Cost.** Three calls between nodes have new names, so a hand-over fails until the nodes that it reaches are upgraded.
