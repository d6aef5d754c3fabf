# 1335: a restriction that 34c37f7a stored for the wrong team outlives membership

**Found by** the test of the rule for who may read.

**How it showed.** Under 34c37f7a a team's newcomer, without its past, restricted a conversation to herself. After the upgrade she left the team, and still opened its new documents. Its member got 404, and *People* offered nothing.

**Cause.** Her entry was signed for team 0, and that release added the team to the head.

**Open.** No fix was built. The head is the same as after a true hand-over to an heir outside the team, so a desk that narrowed it would shut out such heirs. The members' programs cannot see the conversation. A fix needs the head to record a hand-over, and an administrator's word on the heads that are stored.

**Test.** `TestARestrictionSignedForTheWrongTeamEndsWithMembership`, marked as known. It makes the head through a hand-over, so a fix that records those must give it a stored head instead.
