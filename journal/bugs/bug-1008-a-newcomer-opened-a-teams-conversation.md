# 1008: a team's newcomer who restricted a conversation and lifted that opened it to all, for good

**Found by** the outside test of sealed newsrooms.

**How it showed.** An editor outside the team then listed it, and downloaded its document.

**Cause.** With no entry open, the newcomer's program took the team to be 0, and signed for that. The desk took such an entry for the safe's hand-over.

**Fix.** A program signs no audience while the entries that say who may read are closed to it. No entry adds a team at the desk. A member's program closes again what was opened, with an empty share, and its inbox names the conversation. See [one rule for who may read](../who-may-read.md).

**Test.** `TestANewcomerSignsNoAudienceBeforeKnowingTheTeam`, `TestAMembersProgramClosesWhatTheDesksShowToAll`.

**Cost.** A newcomer needs the past before restricting such a conversation.

**What lost.** A repair by the desk alone: its record is the same after a true hand-over. A repair by an audience entry: a hostile desk could so have a restriction lifted.
