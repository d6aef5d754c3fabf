# 1642: the safe made a team's conversation all editors', if its only document was deleted

**Found by** the third outside check of the record.

**How it showed.** After a recovery and the lifting of the restriction, the source sealed its tips to all editors.

**Cause.** Only a message or a document gave the safe a team. With none it signed for team 0, and the safe's word binds the source.

**Fix.** The safe then takes the team of the standing audience, or the desk's, which the request now carries. Either can only narrow the readers from all editors. If they name two teams, it signs no audience.

**Test.** `TestTheSafeKeepsTheTeamOfADeletedDocument`.

**Cost.** The safe's program must be upgraded too. A team that an earlier answer has dropped is not put back.

**What lost.** Signing nothing until the source writes: its editor could not ask it to.
