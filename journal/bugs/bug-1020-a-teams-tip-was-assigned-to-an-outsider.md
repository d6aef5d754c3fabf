# 1020: a team's tip could be assigned to someone who could not see it

**Found by** the outside test of cells, and that of the editors' screens.

**How it showed.** The tip left *Unassigned*, and was under nobody's *Mine*.

**Cause.** The assignee was checked against the restriction, and not the team.

**Fix.** The change is refused, and the page offers only those whom the conversation admits. An assignee who is outside the team, or leaves it, counts as nobody. See [one rule for who may read](../who-may-read.md).

**Test.** `TestATeamsTipIsAssignedOnlyToAMember`.

**Cost.** In a sealed newsroom, assigning reads the conversation's head first.
