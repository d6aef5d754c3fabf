# 3443: A restore called a part lost that its archive only failed on

**Found by** the outside test of the commands and archives. **It showed** so: with parts in cold storage, `restore --archive-only` said that they were missing or damaged.

**Cause.** The error of the archive that was being filled was dropped, and only the other places were asked.

**Fix.** An archive that has not said that it lacks a part stays among those that are asked.

**Test.** `TestAPartThatTheArchiveItselfFailsOnIsNotLost`.

**Cost.** One more request for each such part.
