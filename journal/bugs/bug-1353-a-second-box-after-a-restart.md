# 1353: a second `NewBox` succeeded after a restart

**Found by** the outside test of the library's fixes.

**How it showed.** The new box hid the records that were saved since `Detach`.

**Cause.** That the session had had a box was only in memory.

**Fix.** `Detach` saves an entry of the session's state, `d`. An earlier release passes it over, and deletes it with the rest.

**Test.** `TestASessionGetsNoSecondBoxAfterARestart`.

**Cost.** A key, until the session retires. A session that an earlier release detached has no such entry, and nothing else shows that it had a box.

**Not taken.** Keeping the session's link to its box as the sign. An earlier node would retire the session and leave that link for good.
