# 1265: one fold that always fails holds up the others

**Found by** reading, beside 1264, in [the refused work](../refused-work.md).

**How it showed.** The conversation of 1264 could not be folded either.

**The cause.** `keepFolding` ends its round at the first failure and doubles its pause, since it blames the archive. The failed conversation is due again at once, so every round can end so.

**The fix.** Only the archive's failure ends a round. A conversation that fails otherwise rests for ten seconds by itself.

**The test.** `TestAFoldThatAlwaysFailsEndsNoRound`.
