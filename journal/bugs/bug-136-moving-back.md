# 136: a move back to the old bucket deleted what the new one had lost

**How it showed.** After a move, the new archive lost a document. The operator moved back to the old one, which still had it, and `move` deleted it there and succeeded.

**The cause.** The fix of [317](bug-317-archive-leftovers.md) has a move remove from the new archive what the old one lacks, unless the new one has a mark. But a move takes the mark off the archive that it leaves.

**The fix.** A move notes, as `mark-unused/0`, that the archive which it begins to fill has nothing of a newsroom's. It removes nothing from any other. That was not enough, and [185](bug-185-a-move-deleted-the-only-copy.md) has replaced it.

**The test** is `TestGoingBackToAnArchiveDeletesNothingThatItsSuccessorHasLost`.

**The cost.** An archive that is moved back to keeps the parts that were deleted meanwhile.

**Found by** a developer, while making or attacking this round's fixes. Which of the two was not recorded.
