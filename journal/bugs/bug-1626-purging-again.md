# 1626: "Purge again" deleted a tip that editors had rescued

**Found by** the fourth outside test of the operator's tools.

**How it showed.** They had labelled and answered it after the backup. The restore lost that, and the same purge then took it.

**Cause.** A purge took "no editor had touched it at the backup" for "no editor has touched it". It also went by a mark of spam that may have been taken off since.

**Fix.** A conversation that came back from a backup or a salvage, and has entries, is kept until an editor marks it as spam after that. Its owner checks this too. `survey` counts it as kept, and `purge` says how many it has left, and why.

**Judged on paper.** A memo of what each purge took would let a restore clear the flood unaided. It would not save a tip from a first purge that comes after the restore, so this rule is needed either way.

**Test.** `TestAPurgeSparesWhatEditorsMayHaveRescuedSinceTheBackup`.

**Cost.** An operator alone cannot clear a flood that a restore has brought back: editors must first mark it as spam, as by a search.

**Left.** *All that match* spares only the work that the restored spool shows.
The test of this fix found that any later change, even a label or a restore's own replay of a restriction, passes for a new mark of spam. Telling them apart takes the mark's own time, which is not stored.
