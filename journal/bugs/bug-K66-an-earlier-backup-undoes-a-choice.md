# K66: a backup from before level 5 undoes a later choice

**Found by** record 8141 `cells-upgrade-restore`.

**How it showed.** A conversation was deleted, its codename began again and withheld its history, and a backup of level 4 was restored. The first history came back to whoever had the codename.

**The cause.** A choice is sealed under each cell's ratchet, and such a backup has none. The restore drew a new one, which opens nothing.

**The fix.** The conversion derives the cell's first ratchet from the salt of its pointers, which every backup of levels 2 to 4 has. It then replaces the salt, so that the running spool can forget.

| option that lost | why |
| --- | --- |
| A tombstone for each converted conversation that is deleted | It takes an object for each, and misses what was deleted before the upgrade. |
| Leave the first ratchet in the archive | A seized server would open every decision for ever. |
| Only withhold every history that such a backup brings back | It does nothing for a voiding. It is still the right rule for what is left. |

**The test.** `TestAnEarlierReleasesBackupKeepsAChoiceOfALaterConversation`, on the real programs, and `TestAnEarlierBackupOpensALaterDecisionAndTheSpoolSoonDoesNot`.

**The cost.** The ratchet starts in 2025, so a restore hashes through the years since, once.

**What is left.** A cell that 34c37f7a converted has a random ratchet, and level 1 has no salt. There the bug stands, so K66 stays open, with K67.

**Since then,** a restored cell that finds a decision under no ratchet of its own is [in doubt](../taken-away.md), and withholds every history: `TestARestoreThatCannotOpenADecisionWithholdsEveryHistory`. That covers a cell that 34c37f7a converted.
