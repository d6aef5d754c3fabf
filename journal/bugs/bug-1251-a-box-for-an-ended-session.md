# 1251: `Attach` gave a box to a session that had ended

**Found by** the second outside check of the record.

**How it showed.** For 15 s after a session's end `Attach` succeeded, and a running session was then refused the box.

**Cause.** It asked whether the session had retired, and not whether it ran.

**Fix.** It refuses any session that is not running. That includes one that is still opening, whose box would have had it taken for damaged after a restart.

**Test.** `TestASessionThatHasEndedIsGivenNoBox`.

**Cost.** None.

**Not taken.** Refusing `NewBox` too. A handler may first see a source's bytes together with its end, and needs a box for them.
