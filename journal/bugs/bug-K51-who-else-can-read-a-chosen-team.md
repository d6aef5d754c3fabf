# K51: the safe and the enrolling administrator can read every conversation

**Found by** reading the manual.

**How it showed.** That holds for a chosen journalist's too. A source who is offered a choice is told of both.

**Cause.** Each team's seed is drawn by the enrolling program, and is wrapped to the recovery key.

**Fix.** None was built. No laptop may hold the only key to a tip (P103), so a key outside the team must open it, and whoever has that key can read. Members could draw their own seeds. But the enrolment key tells sources which key is the team's, so its holder could still name one of his own, or join the team.

**Test.** `TestWhoMayRead` demands that the safe opens every tip.

**Cost.** None.
