# 3051: dropping a dead first archive by the manual stopped the cell

**Found by** the outside test of a cell's core.

**How it showed.** All three desks and their one archive ran, and nothing was confirmed until `proceed`.

**Cause.** A book of notes names its archives by their place in the settings. The new settings had no second place, so nobody could note the old leader's absence. When that desk returned it met [3052](bug-3052-a-returned-desk-was-never-admitted.md).

**Fix.** That of 3052. Books still go by places, until [the notes are deleted](../the-list-without-notes.md).

**Test.** `TestANodeThatWasLostWithTheArchivesIsLetBackIn`. On the real programs every desk confirmed a reply 8 s after the last restart.

**Cost.** In that order of restarts, chat waits for as long as the last desk is down.
