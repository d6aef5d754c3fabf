# 1335: a restriction that 34c37f7a stored for the wrong team outlived membership

**Found by** the test of the rule for who may read.

**How it showed.** Under 34c37f7a a team's newcomer, without its past, restricted a conversation to herself. After the upgrade she left the team, and still opened its new documents. Its member got 404, and *People* offered nothing.

**Cause.** Her entry was signed for team 0, and that release added the team to the head.

**Fix.** A source's entry for a team that has a member keeps the conversation to that team. It is then stranded, and can be handed over. A true heir outside the team is not touched: the team has no member, or the safe has moved the source to team 0.

**Test.** `TestARestrictionSignedForTheWrongTeamEndsWithMembership`. Its source now writes once more, and it also checks that the conversation is stranded.

**Cost.** If the source has not written since the upgrade, she keeps the documents that she had, and the conversation is not yet counted as stranded.

**What lost.** Narrowing every such head as it is read: that shuts out true heirs, whose heads are the same.
