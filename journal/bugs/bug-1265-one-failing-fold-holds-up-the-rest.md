# 1265: one fold that always fails holds up the others

**Found by** reading, beside 1264, in [the refused work](../refused-work.md).

**How it showed.** The conversation of 1264 could not be folded either.

**The cause.** `keepFolding` ends its round at the first failure and doubles its pause, since it blames the archive. The failed conversation is due again at once, so every round can end so.

**Not mended.** 1264 removed the one known trigger. Each conversation needs a pause of its own, and only the archive's failure should end a round.

**The test.** None.
