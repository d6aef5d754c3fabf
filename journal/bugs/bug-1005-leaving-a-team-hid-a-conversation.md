# 1005: moving an editor out of a team hid their restricted conversations from everyone

**Found by** the outside test of sealed newsrooms.

**How it showed.** Every editor got a 404, no inbox told of it, and the source's messages were shown as saved.

**Cause.** Whether a conversation was stranded went by whether the named accounts existed, and forgot the team.

**Fix.** A conversation is stranded if the rule that guards it admits no present account, not counting those whose key is removed. Nothing stored changes, so those that were already hidden are counted too. See [one rule for who may read](../who-may-read.md).

**Test.** `TestATeamsConversationIsHandedOverWithinTheTeam`.

**Cost.** An inbox's counts try each distinct restriction against each account.
