# 1003: when a team lost its last member, every editor got its conversations

**Found by** the outside test of sealed newsrooms, and that of the editors' screens.

**How it showed.** A journalist's key was removed, as the manual says for a lost laptop. A colleague could then list his conversation and download its document, and his new key had no team.

**Cause.** The desk closed only teams that had a member. And the key list knew of membership only by key, so removing a key ended a team of one for good.

**Fix.** A team admits its members and nobody else, so an ended team's conversations are stranded. That also closes those which an earlier build had opened. The personnel keep the teams of an account whose key is removed, and its next key joins them. See [one rule for who may read](../who-may-read.md).

**Test.** `TestATeamStaysClosedUntilItsMemberHasANewKey`. `TestOnlyATeamSeesItsConversations` and `TestALostLaptop` relied on the opening, and now hand the conversation over first.

**Cost.** Two optional fields in the personnel. A team that an earlier build ended does not come back: its conversations must be handed over.
