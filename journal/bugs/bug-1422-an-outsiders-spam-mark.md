# 1422: an outsider's spam mark let a purge delete a team's tip

**Found by** the third outside test of the operator's tools.

**How it showed.** An editor marked an empty conversation as spam. Its source then wrote to a team. The tip was in no inbox, and a plain purge deleted it.

**Cause.** The choice of a team lifted an earlier restriction, and not an earlier spam mark.

**Fix.** It lifts that too. A later mark is a member's, and stands.

**Test.** `TestAChoiceOfTeamLiftsOnlyASpamMarkFromBeforeIt`.

**Cost.** A spammer who has sealed nothing yet can leave the spam list once. Marks that are stored already cannot be told from members' own, and stay.
