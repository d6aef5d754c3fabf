# 185: a move deleted the only copy of a document

**Found by** a tester of the operator's tools, on the real programs.

**How it showed.** A first run of `move` copied a document that had its receipt. The old bucket then lost it, and a failing bucket is the usual reason to move.
The last run deleted it from the new one, said to empty the old, and succeeded.

**The causes.** The fix of [317](bug-317-archive-leftovers.md) took what the old archive lacks for deleted. [136](bug-136-moving-back.md) narrowed that guess, and kept it.
And a move never asked what the spool needs, so it named no part that was simply gone.

**The fix.** The guess is gone. A move puts `mark-copied/0` in the old archive before it copies. A desk looks for that after each removal, and if it is there leaves an empty `mark-deleted-NAME/0`.
The last run takes out of the new archive only those names, and not if the old one has them again or the spool needs them. If a note is lost or never written, a part stays whose key is gone.
Each run also reads what the spool needs: from a backup of all cells while the desks run, and from this desk's own disk once they have stopped.

**The tests** are `TestAMoveKeepsWhatTheOldArchiveLosesBetweenItsRuns` and `TestAMoveNamesWhatTheSpoolNeedsAndNeitherArchiveHas`.
`TestAMoveLeavesBehindWhatWasDeletedBetweenItsRuns` deleted from the folder by hand, which is just what a loss looks like. It now has a desk delete.

**The cost.** One more small read for each removal. Each run reads the spool through, the last while the desks are stopped, and needs temporary room for a backup of it.
A move that is given up leaves the desks writing notes until `mark-copied/0` is deleted. The last run cannot ask other cells, and a disk that was behind may have it name a part that had just been deleted.
