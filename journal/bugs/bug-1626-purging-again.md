# 1626: "Purge again" deleted a tip that editors had rescued

**Found by** the fourth outside test of the operator's tools.

**How it showed.** They had labelled and answered it after the backup. The restore lost that, and the same purge then took it.

**Cause.** A purge took "no editor had touched it at the backup" for "no editor has touched it". It also went by a mark of spam that may have been taken off since.

**Fix.** A conversation that came back from a backup or a salvage, and has entries, is kept until an editor marks it as spam after that. Its owner checks this too. `survey` counts it as kept, and `purge` says how many it has left, and why.

**Judged on paper.** A memo of what each purge took would let a restore clear the flood unaided. It would not save a tip from a first purge that comes after the restore, so this rule is needed either way.

**Test.** `TestAPurgeSparesWhatEditorsMayHaveRescuedSinceTheBackup`.

**Cost.** An operator alone cannot clear a flood that a restore has brought back: editors must first mark it as spam, as by a search.

**Attacked.** Any later change, even a label or a restore's own replay of a restriction, passed for a new mark of spam, since the mark's own time is not stored. Now only a mark takes the time of the last change past that of the restore. Other changes to such spam are dated within the second before the restore, so each still gives a new version, and no format changes. `TestOnlyAMarkOfSpamGivesUpARestoredTip` shows it. Two other ways lost on paper: taking the mark off at a restore loses what editors did, and moving the restore's time would tell sources of a restore that never was.

**Left.** *All that match* spares only the work that the restored spool shows. A change that an earlier release made after a restore still passes for a mark: nothing stored tells them apart.

**Ended** by [setting aside](../setting-aside.md), which replaced the narrower rules above.
