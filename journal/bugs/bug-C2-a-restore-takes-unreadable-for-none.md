# A backup or a restore took what it could not read for nothing

**Found by** reading, after a lead from the outside test of the operator's tools.

**How it showed.** With the backup's `archive` folder unreadable, a restore put the spool back without its documents. An unreadable spool folder passed for an empty one.
An unreadable list of deleted names was overwritten by the next backup. `restore --archive-only` succeeded though no desk had said what it needed.

**Cause.** Errors of `ReadDir`, `ReadFile` and `Stat` were dropped, and two others were only printed.

**Fix.** Only "does not exist" counts as empty. Any other error stops the command, and a restore before it copies anything. A restore that cannot ask the desks still copies
all that the backup has, and then fails, and says what to run next. With `--archive-only` it first waits 30 s for them.

**Tests.** `TestWhatCannotBeReadIsNotTakenForNothing`, `TestMendingAnArchiveIsNotConfirmedWhileTheDesksAreSilent`.

**Cost.** `restore --archive-only` with the desks stopped exits 1, and must be run again once they serve.
