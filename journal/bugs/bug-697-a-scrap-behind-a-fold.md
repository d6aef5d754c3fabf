# 697: after a salvage, a scrap stayed unlisted though it had the only copy of something

This is what was left of [695](bug-695-other-ways-to-purge-an-only-copy.md), and was a limit of [116](bug-116-salvage-loses-a-head.md).

**How it showed.** A salvage left of a session some full pages, and no head, spare or document. Any conversation that was returned to had folded the first of those positions. The pages stayed in the spool, and no editor saw them.
The same befell a scrap of documents alone, if any such conversation had a deleted document at the first one's position.

**Cause.** Nothing in a scrap says whose it is, so it was taken for a copy of whichever conversation could not show otherwise.

**Fix.** No scrap is hidden on a doubt. A page is compared with the segments that have its positions, each of which is read once for all scraps. A scrap of documents is a copy only of a conversation that has one of their parts.
What is nobody's copy is shown, kept to its own restriction or to `salvaged`. Hidden copies are set apart before this search as well as after it.

**Tests.** `TestAScrapIsShownThoughTheSessionThatCopiedItHasFoldedItsStart` and `TestAScrapIsNotHiddenBehindAnotherSourcesConversation` fail without it.
On the real programs, with chosen records blanked, each kind of scrap was hidden behind a stranger before the fix, and shown after it.

**Cost.** After a salvage with losses, each desk may read a segment or more of every conversation that was ever returned to, one at a time. That was not timed on a large line. The checks are tried again while the archive cannot be read.
If only its record is back, a document that was deleted just after a return is listed again by name, and cannot be downloaded.

**Attacked.** On the real programs, each kind of scrap was again shown, and only to `salvaged`. By reading, the earlier setting apart and an archive that is down gave nothing. A large line is still not timed.

**Found by** a tester of the fix for 650, by reading. The scrap of documents was found by a tester of the fix for 695, by reading, and then shown on the real programs.
