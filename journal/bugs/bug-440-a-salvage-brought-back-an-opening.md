# Bug 440: after a salvage, a listed conversation could not be opened

**How it showed.** In the rounds of [142](bug-142-a-salvaged-copy-shared-parts.md), a sound conversation was listed, and an editor's look at it got no answer, in 10 of 42. Twice the checks that follow a restore did not end within a minute.

**Cause.** The salvage had brought back the session's secrets as they were first saved, before its source had answered. Every call to a session that is opening is told that there is no such session.

**Fix.** The service never sees a session that is opening, so one cannot have records. If it has, its state counts as damaged: the session has failed, and its records can be used (`intake/resident.go`).

**Test.** `TestRecordsCanBeUsedThoughASalvageHasBroughtBackTheirSessionsOpening`. Neither sign showed in 51 more rounds.

**Cost.** A read of each table for every opening that a node finds in the spool.

**Found by** a developer who was mending what is left of 116, by damaging a lone desk's database.
