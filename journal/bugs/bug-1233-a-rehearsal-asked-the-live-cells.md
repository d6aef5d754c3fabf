# 1233: a rehearsal called parts of a sound backup lost

**Found by** the second outside test of the operator's tools.

**How it showed.** It named a document that a live cell had taken since the backup.

**Cause.** It asked the live cells what they need now, as a real restore does.

**Fix.** A rehearsal has its own path, which goes by the backup alone. It also refuses an archive that has parts and no mark, as the target of a move has.

**Test.** `TestARehearsalCallsNoDeskAndLeavesNothingToServeFrom`.

**Cost.** A rehearsal that was cut short needs its bucket emptied.
