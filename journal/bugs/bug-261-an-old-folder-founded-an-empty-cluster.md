# 261: an old copy of the operator's folder made an empty cluster in a lost one's place

**Found by** a tester of the operator's tools, by reading, and shown by another on the real programs.

**How it showed.** The copy of the folder was from before the first install. The lone desk lost its disk, and `install.sh` was run. It succeeded, `/healthz` was green, and a returning source was told that its codename was unknown.

**The cause.** Only the file `founders` said that the cell had begun, and such a copy has none.

**The fix.** A folder with no `founders` first asks the archive, by `lanternpost-desk check --new`. If the cell has a tenancy there and has not retired, `install.sh` stops, and says what to do.

**The tests** are `TestACellIsNewUntilItHasUsedTheArchiveAndOnceItHasRetired`, and a case in `TestInstallGoesNoFurtherThanAFault`.

**The cost.** A new cell with a forgotten one's number must be given its `founders` by hand.

**The rest.** If the archive was lost too, or there was none, and [no desk has a spool](bug-263-an-old-folder-gave-empty-desks-a-vote.md), the folder and the desks are just as they were at the first install.
Only the operator can tell, so `install.sh` now lays out a spool only when it is given `--new`, and otherwise stops and says what to do. That also covers a copy that was made during the first install.
The checks above still hold for whoever gives it wrongly. A note on the authorities was not chosen, since it is out of a guest's reach.

`TestACopyOfTheFolderFoundsNoCellAgainThatHasLostEverything` failed without that. Its first install now gives the flag, as the manual's does, and the later one is as it was.

**Its cost.** The first install of a tip line or a cell takes one more word. An operator who gives that for a line which has run, and has lost everything, gets the empty one that it asks for.

**Attacked,** on the real programs, once each: the first case, the same with no archive and then a restore, and that of 263. No empty cluster was made, and the codename waited until the restore brought it back.
A second reader found the two tests as strict as before. The flag takes away only the new refusal, so every fault must still stop the script by itself, and the marked test's second install gives none.
