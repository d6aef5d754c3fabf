# 1061: `seal-stored` called a conversation sealed while its history was in the clear

**Found by** the outside test of the operator's tools.

**How it showed.** A source returned, and left before its history had come. After `seal-stored` counted nothing as waiting, each new backup still had that history in the session's unsent bytes.

**Cause.** Sealing looked at records and segments, and not at the copies that had been written to the chat.

**Fix.** The step that replaces the key leaves the conversation marked as plain while its session still holds a history, or replies to a conversation that is set apart.
The command counts a conversation as sealed only if the saved head then says so, and no longer works that out a second time.

**Option that lost.** Aborting the session would free the bytes sooner, but would fail a source's return for the operator's convenience.

**Test.** `TestSealingWaitsForAHistoryThatIsOnItsWayInTheClear`.

**Cost.** Such a conversation counts as waiting until its source comes back, or the session ends.

**Its test failed once under load.** By reading, the sealing came before the desk had written more than the source could save, so nothing was rightly left to wait for. The test now waits for that much first.
