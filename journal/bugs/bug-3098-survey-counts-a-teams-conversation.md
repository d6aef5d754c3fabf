# 3098: A survey told an outsider when a team's conversation opened

**Found by** the outside test of the newsroom's logic.

**Cause.** A survey and a purge left out restricted conversations, and not those of a team.

**Fix.** An administrator's reach only what that administrator may see. The operator's key reaches what it did.

**Test.** `TestAPurgeKeepsATeamsTipUntilAMemberCallsItSpam`.

**Cost.** A flood at a team is cleared by its members, or by the operator's command.
